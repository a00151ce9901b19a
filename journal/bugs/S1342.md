# S1342: a lying execution node that 2f + 1 members share hides a move

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** The node makes up a finalised branch with no switch. Three former members restart, and pass the start check. Reverted finality looks the same to them, and has no test of its own.

**Cause.** An operator checks no proof of the chain. Since [S1340](S1340.md) a stale node is caught, but not one that lies.

**The attempt that failed.** We let no view pass while any peer had given another. Each row is one run of four members with real log keepers.

| | Without the rule | With it |
|---|---|---|
| The marked test, in which the fourth member has a true node | cleared | not cleared |
| The same, with the fourth member out of reach | cleared | cleared |
| No move, and one member whose node lies | cleared | not cleared |

So a crash of one member brings the slashing back, and one liar stops each member that restarts. We took it out.

**No rule among the members can do better.** With the fourth silent, the three hear just what they would if the key had not moved and the fourth were dead. They must sign then.

**Not built.** Only evidence from outside the execution node tells the two apart. To compare its finalised block with the beacon node's is too little, since a liar can name the true block and answer calls falsely. It takes proofs of the contract's storage under that block's state root. Nothing shows that to be impossible. It needs a verifier of such proofs, a simulated chain that makes them, and nodes that keep the final block's state.

**Test.** Expected to fail: `TestOneLyingNodeThatThreeMembersShareClearsNobody`.
