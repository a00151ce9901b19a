# S1892: a migration that leaves out a stop brings the key back beside its next pool

**Status.** Fixed. v0.3.0 and v0.3.1 have it. What is left rests on the guardian's word: see the end. Case: left-out-stop-signs-twice. Its first form had three holes: [S2180](S2180.md), [S2181](S2181.md) and [W2182](W2182.md).

**Found by** an outside tester.

**How it shows.** On v0.2.0 an imported key is stopped, and goes to a second pool. The first pool's operators and its machine are restored to before the stop, upgrade, and migrate with no doubt. 6 of 6 validators were slashed, on real processes.

**Cause.** An opening lets views pass each idle key that its log has. That is safe after a left-out move, whose holders read the opening and stop. The next pool reads no such opening, and the members' claim does not see that of the whole key.

**The attempt that failed.** We let no opening pass an idle imported key. The marked test then passed. But a healthy pool's imported key landed 0 of 5 votes after its migration, from the folders of both earlier releases, and again after a restore of all members. Only a vouch would end that, and on a restored disk a vouch is not safe. So we took that out.

**Fix.** Upgraded members sign nothing before the opening, so any vote is now somebody else's. `model/chainlog/loststops.go` has a control for each rule.

1. `pool migrate` repeats the doppelganger check, for every key that would sign again. It waits for two epochs in a row with no vote. A vote of the epoch in which it starts, or the one before, may be the members' last, and only begins the count again. A later one is a doubt that halts. A node that cannot tell passes nothing. `pool apply` watches again.
2. No disk and no chain shows the stop of a key that rests. So a pool with imported keys does not migrate until the guardian has named each key that it has stopped, or has said `--stopped none`. Those are halted, unless the log has their stop.
3. v0.3.1's pool program has neither rule. Upgraded members do not answer it before the opening, so it halts their keys or fails. Its drafts are refused.

| Not chosen | Why |
|---|---|
| Each member repeats the check as it carries the share | Not built. A member cannot tell its own committee's votes from another's if it comes late, or upgrades in a pool that v0.3.1 has migrated. It would need its peers' verdicts, and beside a dead member the key would stop, as in [C1882](C1882.md). It would see nothing that rule 1 does not, but for the epochs until finality |
| Doubt any vote of the last two epochs at once | Each healthy pool would be told to halt all of its keys for good, right after its upgrade |
| Read the next pool's claim | Only the whole key, or a signature of the members, names a claim, and they sign none before the opening. A client and a pool on v0.2.0 write none |
| Ask for each imported key's keystore | Its holder has it with or without a stop, so it shows nothing |

**Cost.** One to three epochs more of downtime, as many again for a draft, a beacon node, and one flag.

**A second run.** At first a run forgot the votes that an earlier one had seen, so a client that paused was passed. Each vote is now noted in the pool's folder as it is seen, and stays a doubt until the guardian halts the key or removes the note. A folder that is restored to before the note has lost it, like the stop itself. The control is `forgetsVotes`, and the test `TestAMigrationRemembersAVoteThatAnEarlierRunHasSeen`.

**What no program can fix.** Take two worlds. In one, the pool's folders lie idle from some epoch on. In the other they run on, stop the key, and are then all restored to that epoch, while the key's next client is down. v0.2.0 wrote no stop to the chain. So every disk, every answer and every block is the same in both, but for votes that the key cast meanwhile. Those would tell, if it has cast any and an archive node has them, but a key that was stopped and has yet to start has cast none. A rule that lets the first world sign lets the second sign too, so only a person who knows of the stop can tell them apart. If the guardian says `none` wrongly, and the next client is silent through the watch and later wakes, the key can be slashed.
A migration by v0.3.1, with 2f + 1 members on v0.3.1, runs none of this release's code. The changelog sends a restored pool to this release.

**Tests.** `TestAnOpeningThatLacksAStopBringsBackNoKeyThatIsLiveElsewhere`, `TestAStoppedKeyThatRestsIsNotBroughtBack`, `TestAnIdleImportMigratesOnlyByTheGuardiansWord`, `TestAMigrationWaitsOutTheLastVotesAndDoubtsLaterOnes`, `TestNoPoolMigratesByANodeThatTellsNoLiveness`, `TestADraftIsStaleOnceItsKeyVotes` and `TestAnEarlierPoolProgramMigratesNoUpgradedMember`.
