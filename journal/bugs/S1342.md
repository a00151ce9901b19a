# S1342: a lying execution node that 2f + 1 members share hides a move

**Status.** Fixed for a lying execution node, by [proofs of the state](../decisions/state-proofs.md). What is left is [an assumption](../../docs/safety.md#execution-nodes), which fixes nothing.

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** The node makes up a finalised branch with no switch. Three former members restart, and pass the start check. Reverted finality looks the same to them, and has no test of its own.

**Cause.** An operator checked no proof of the chain. Since [S1340](S1340.md) a stale node was caught, but not one that lies.

**The attempt that failed.** We let no view pass while any peer had given another. Each row is one run of four members with real log keepers.

| | Without the rule | With it |
|---|---|---|
| The marked test, in which the fourth member has a true node | cleared | not cleared |
| The same, with the fourth member out of reach | cleared | cleared |
| No move, and one member whose node lies | cleared | not cleared |

So a crash of one member brings the slashing back, and one liar stops each member that restarts. We took it out.

**No rule among the members can do better.** With the fourth silent, the three hear just what they would if the key had not moved and the fourth were dead. They must sign then.

**Fix.** Only evidence from outside the execution node tells the two apart. To compare its finalised block with the beacon node's is too little, since a liar can name the true block and answer calls falsely. So the node must prove the lane's word under the state root of a payload that the beacon node has validated.

**What is left, and why.**

- *Both nodes lie alike.* The argument above then holds as it stands: the three hear the same with a move and with none. A light client would put a sync committee's signatures in the place of the beacon node's word. It needs a recent checkpoint from a source that is trusted, which a restored disk lacks, and Izar has no sync committee. It would narrow the assumption, and was not built.
- *The beacon node's own execution node lies, and a proposer helps.* The beacon node then takes an invalid payload for valid, and so says something false itself.
- *Finality is reverted.* Every honest node then shows a finalised chain with no switch, so no reading of the chain can tell. A member that has stored the earlier final records gives no view. A restored one has not.
- *A member on v0.3.1* checks no proof, and counts as deceived by its execution node alone.
- *Honest nodes on an abandoned fork.* To delete the view that rests on half-full slots would close it. That [was measured](../evidence/absences.md#views-that-rest-on-half-full-slots), and stops a committee after two reboots without finality.

**Test.** `TestOneLyingNodeThatThreeMembersShareClearsNobody`, the tests of `logkeeper/prove_test.go`, and six mutants. `TestMembersWhoseNodesBothLieCannotTellAMoveFromNone` has the two worlds of the assumption. Reverted finality looks like its second world.
