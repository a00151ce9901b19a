# S54: two pools whose members cannot see each other can both import one key

**Status.** Fixed by [claims](../decisions/claims.md): the owner's command takes one on the chain before it deals. No rule of the operators closes it, as below. A key that the earlier release imports has no claim.

**How it showed.** Two pools imported one key in the same epoch, to committees with no member in common. Neither log had a proof. Three members of each ended their doppelganger checks. The test stops there.

**Cause.** The two checks run side by side, and the chain shows no vote during either.

**What was tried.** [S53](S53.md) stops the second import wherever one of its members sees the first: by a share, or by a proof in a log that it has. If both pools deal before either logs, f + 1 members of one committee must see it.

**Why no rule mends the rest.** A member that does not serve the other pool gets just the same messages, and the same chain, as if that pool did not exist. There it must sign.
A member that has the other log with no proof in it, or cannot read it in time, sees what any pool without the key could show it. If it waited then, any pool could stop every other pool's imports.
Only the owner knows of both, having opened the keystore for each.

**Tests.** `TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey`, with two real commands, and `pool/coordinator/claims_test.go`.

**A second reader's verdict.** The argument holds for the operators. No promise covers the case: each pool's check sees no vote for two epochs, as P43 has it, and P68 is about a pool without the key.
It is the owner that runs its key twice, as with two ordinary clients that start together.
A note beside the keystore caught the owner that imports from one folder twice: [S99](S99.md). A copy elsewhere shares nothing with the first import, so no note catches that.
