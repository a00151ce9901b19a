# C17: the entries before a takeover took memory without bound

**Status.** Fixed. It was a lead at c99aaf23.

**How it showed.** A pool signed a takeover that keeps the last of 1,200 made-up entries, and offered those. The operator held them all in memory, unchecked. A second pool could go on until the operator died.

**Cause.** A copy fetches those entries backwards, and can check none until they reach one that it has.

**Fix.** It keeps at most 32 MiB of them for a pool, and refuses one that is too long or has too many votes (`poollog/branch.go`). Beyond the bound it keeps the earliest part, follows that, and fetches the rest again.

**Cost.** A copy that is over 32 MiB, or 8,192 entries, behind a takeover fetches entries more than once. If that very takeover also drops entries of that copy, it cannot follow, and says to move the copy aside.

**Tests.** `TestAPoolCannotFillTheMemoryWithTheEntriesBeforeATakeover`, `TestAnEntryBeforeATakeoverCannotBePadded`, `TestACopyThatIsFarBehindFollowsATakeoverInParts`, and a mutant.

**Attacked.** Running found [C24](C24.md). By reading, no entry that the log takes is too long for a branch or has too many votes, so v0.1.0's logs are followed as before.
