# C47: the unerased shares of one key stayed in the vault without bound

**Status.** Fixed. By reading, c99aaf23 had this too.

**Found by** the developer of [C29](C29.md), looking for the same mistake elsewhere.

**How it showed.** A key was refreshed 30 times with no erasure between, as when one member never proves its share. An operator with a capacity of 1 then held 31 shares, each with its certificate.

**Cause.** The capacity counts validators. An old share is erased only once every new member has proved its own, and a pending share that the log names is never dropped.

**Fix.** A seat pays for 24 shares of its validator, certified or pending. Beyond those, a pool's validators may together have as many shares as the operator's capacity. Then it refuses a further share of such a validator, and says why. Nothing is erased any sooner.

**Cost.** After that many resharings with no erasure, the operator gets no share of the next one, until it raises its capacity, or all members prove theirs. One that has missed the last dealing cannot ([W107](W107.md)). If over f members refuse, the resharing fails, and the old shares sign on. It still deals and hands over.

**Tests.** `TestUnerasedSharesOfOneKeyDoNotSwellTheVaultWithoutBound`.

**Attacked**, with real processes. With a capacity of 1 and a dead member, the 25th refresh was refused, and the key signed on. A higher capacity ended that. The member's return did not, although the refusal advised it: it had no share to prove.
