# W1423: a folder with its own store calls another folder's withdrawal new

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It is what remains of [W1244](W1244.md). Found by a developer, by reading.

**How it shows.** Two folders that share no store each write the same `pool request withdraw`, with `"new": true`. Whoever sends both files takes the amount twice. It goes to the withdrawal address, so nothing is lost.

**Cause.** The command writes only a file. Until a wallet sends that, the chain, the operators and the second folder are just as if it had never run.

**Fix.** None is possible while the command only writes a file. A [memo](P1422.md) in the log would do it. But each request would then cost the pool's ether, and none could be written without the hot key. That was not built.

**Cost.** None.

**Test.** Expected to fail: `TestFoldersWithTheirOwnStoresKnowEachOthersWithdrawals`.
