# S1342: a lying execution node that 2f + 1 members share hides a move

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** The node makes up a finalised branch with no switch. Three former members restart, and pass the start check.

**Cause.** An operator checks no proof of the chain. Since [S1340](S1340.md) a stale node is caught, but not one that lies.

**Not tried.** A fix needs a light client of the beacon chain, and proofs of the contract's storage.

**Test.** Expected to fail: `TestOneLyingNodeThatThreeMembersShareClearsNobody`.
