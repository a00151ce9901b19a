# S1891: an old disk with a wrong chain spec votes again

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It lies outside the [safety assumptions](../../docs/safety.md#assumptions).

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** A member votes, and starts from a disk of the last epoch, with a confirmed genesis that is seven slots late. It owns that epoch again, although its clocks are right.

**Why no fix is possible.** A late genesis acts as clocks that are all behind: see [S1343](S1343.md). On a network that is not built in, only a person can say which spec is true. `splitkey serve` refuses a spec that differs from the pool's, so the pool must have confirmed it too.

[The peers' clocks](../decisions/peer-clocks.md) do not help. They are wall clocks, and right here. Slots would not help either, since every member that serves the pool has the pool's spec, and so is late alike. One check could: a beacon node's head, which a late genesis puts in the future, already stops all signing. So the member's nodes must lag, or be of that wrong chain, too.

**Test.** Expected to fail: `TestAnOldDiskWithAWrongChainSpecVotesOnce`.
