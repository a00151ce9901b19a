# S1621: members on v0.3.0 pass an import that another member has seen live

**Status.** Fixed: by the rule below, by [the gates](../decisions/pool-gates.md), and then by a review of old passes. Case: upgrade-erases-a-sighting.

**Found by.** The author of the fix for [S1620](S1620.md), as what that fix leaves.

**How it showed.** One member sees the old client, which then pauses. Two members on v0.3.0 pass the key. The fourth has missed the check, and takes their verdicts. Those three sign. A liar can stand in for one of the two, and 2f + 1 such members need nobody else.

**Cause.** v0.3.0 passes a key after any two quiet epochs, and a verdict did not say by which rules it was reached.

**Fix.** A pass that this release reaches is *firm*. The vault stores that, so an upgrade alone makes no pass firm: see [C1881](C1881.md). A member that has missed the check takes f + 1 firm verdicts, or 2f + 1 of any kind.

An operator's greeting says that its checks are firm. `pool import` refuses a first import if more than f members do not say so: before it orders or claims anything, and again as it deals.

| Other rule | Why not |
|---|---|
| Count only firm verdicts | A member that missed the check could never join peers on v0.3.0 that sign |
| Go by the sender's release | A stored pass outlives its member's upgrade: the control `trustsUpgraded` |
| Always take 2f + 1 verdicts | A member that missed the check could not sign beside a dead one |
| Take 2f + 1 once a peer reports a sighting | One liar could stop the key in that way. And the verdicts may come before the report |
| Refuse a second import too | It may bring a fuller history to members that sign already. To hold that back can slash |
| Put the refusal into the log | v0.3.0 obeys only a stop or a later import, and each takes the whole key |

**What that left.** 2f + 1 members that run v0.3.0 or lie make a signature with no code of this release. They could still get a key from v0.3.0's command, or by a second import.

**The gates.** The greeting's version, now 6, replaces its optional field. `pool import` refuses a second import too if more than f members are outdated, and names `pool stop` for a key that must not sign: a stop ends the signing as soon as a fuller history would. An upgraded member takes no deal from an earlier pool program, and an import needs the receipt of every member. So a key reaches over f old members only if the pool's program and all of its members are old as it is dealt. A member on v0.3.0 counts as faulty.

**What is left.** A member can upgrade after that deal, so the deleted test's case can still arise. An outside tester ran it on real processes (retirement/import-that-v030-has-passed): one upgraded member saw the keys live, three on v0.3.0 passed them in a pause, and 2 of 2 signed, also after all had upgraded. The pool's status said that all was well. With those three on v0.3.1, none signed. So the bug is gone only because v0.3.0 is no longer supported beside this release.

**A wrong guess.** We held that no release could cure that, since a liar can claim a sighting, and a late member has the same one. An outside tester (a model) showed that the vote lay in the validator's first two active epochs, in which no release can have signed. The witness had even lost its sighting: it had stored the committee's first epoch without the late activation, so three verdicts overruled it.

**The review.** The witness now stores the later epoch. A member whose pass is of an earlier release, and who hears of a sighting, reads the rewards of the check's first two epochs itself. With a vote there it takes its pass back, for good. The report only makes it look, so a liar stops nothing: `model/latecheck`.
That costs a liar's victim three requests for each import and start, or in each epoch while its node has no such states. `TestAPassOfAnEarlierReleaseIsTakenBackOnlyForAVoteInTheOpening` shows it.

**What the review cannot do.** The three sign until they have upgraded and heard the witness. They sign on if no node of theirs has the old states, or if the only vote came after those two epochs. The witness's status then still names the key, unless three verdicts have overruled it.

**Cost.** Two optional fields in a verdict, and one each in the vault and the greeting. A first import waits until all but f members have upgraded. The automatic choice of members does not avoid those on v0.3.0. A dead member can stop a key that v0.3.0 has passed: [C1882](C1882.md).

**Test.** `TestAMemberThatHasMissedACheckPutsASightingBeforeOldVerdicts`, `TestAPassThatV030HasStoredIsNotFirmAfterTheUpgrade`, `TestNoImportIsOrderedToMoreThanFOutdatedMembers`, `TestAnOpenImportIsNotDealtToMoreThanFOutdatedMembers`, `TestAnOperatorChangesNothingForAnEarlierPoolProgram`, `model/chainlog/hearsay.go`, and the mutants `import-passes-by-few-old-verdicts`, `import-stored-pass-is-firm` and `import-open-is-dealt-to-old-members`. The marked test is gone. It had three members' frames pass a key that only an old pool program can now deal to them.
