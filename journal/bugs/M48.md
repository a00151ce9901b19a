# M48: the pool's log stood still while only some witnesses had left v0.1.0, and after a takeover that stopped validators

**Status.** Fixed. It came with the fixes of [S7](S7.md) and [S25](S25.md), and was in no release.

**How it showed.** In [the sixth check](../evidence/sixth-check.md), four witnesses were upgraded from `c99aaf23` one by one, and all ran. With two or three upgraded, no entry could be decided.
If the pool has had a takeover, an upgraded member waits for `pool refresh`. That was refused after the second and the third, and both validators cast no vote for 12 epochs.

**Cause.** An upgraded witness hears 2f + 1 others before it votes, and v0.1.0 cannot answer its challenge.

**Fix.** Rule 5 of the model, and rule 8 of `keys/poollog` (`precedent.go`, there and in `logwriter`).
A witness's prepare, in a round after our start, stands for its answer for that entry and round. It shows that the witness has left the earlier rounds, and has no lock against the entry.
So a command first collects the prepares of those that can vote, and shows them to the rest. These then commit what they have prepared.

- Nobody is asked for its release, so neither a liar nor a cut call can pass an upgraded witness off as an old one.
- Such a vote does not catch the witness up, and one that knows that it has lost its votes goes on saying so.
- The standing of v0.1.0 closes no round, which is the model's control `ownRoundOnly`. So it counts only once it shows the round: see [M78](M78.md).

**Cost.** One more step, `prepare-after`, and a few more round trips for each entry during the upgrade. A witness of v0.1.0 that loses its vote does not catch up, and so counts as a liar, as it did in that release.
Beside a dead witness, an upgrade is a restart, and changes wait for `pool gone` ([M46](M46.md)). An upgraded member still waits for `pool refresh` or `splitkey vouch` after a takeover.

**Tests.** `TestARefreshGoesThroughWhileHalfOfTheWitnessesAreUpgraded`, `logwriter/precedent_test.go`, the mutant `witness-follows-any-prepare`, and `TestVote` of the model.
With real processes, four witnesses were upgraded from `c99aaf23` one by one, and `pool refresh` went through after each, in 1 to 3 s. That was one run, in a pool with no takeover.

**Attacked.** No second vote was found. By reading, a prepare counts only for this entry, in a round after the start, and once for each witness. So an old one counts for nothing, and a liar's for no more than its answer.
A test fails if the check of the entry and round, the check before an early commit, or the note of lost votes is taken out.
With real processes, four witnesses were upgraded from `c99aaf23` one by one after a takeover, and `pool refresh` went through after each, with no vouch. Nothing was slashed.
Each validator missed 3 of 40 votes, all during the third step, in which other work had overloaded the cores. That was one run.
