# S1891: an old disk with a wrong chain spec votes again

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It lies outside the [safety assumptions](../../docs/safety.md#assumptions).

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** A member votes, and starts from a disk of the last epoch, with a confirmed genesis that is seven slots late. It owns that epoch again, although its clocks are right.

**Why no fix is possible.** A late genesis acts as clocks that are all behind: see [S1343](S1343.md). On a network that is not built in, only a person can say which spec is true. `splitkey serve` refuses a spec that differs from the pool's, so the pool must have confirmed it too.

**Test.** Expected to fail: `TestAnOldDiskWithAWrongChainSpecVotesOnce`.
