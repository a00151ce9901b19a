# C12: a spare node could make an operator take 800 MiB at a proposal

**Status.** Fixed.

**How it showed.** A spare answered with 70 KB of gzip: a block in JSON with ten million empty transactions.

**Cause.** The number of transactions, and the block's size, were checked only after the block was decoded.

**Fix.** Under every fork, a block in JSON may have 400,000 values, and one in SSZ the size that the links carry. Both are checked first. An answer may have 33 MiB, where it had 48.

**Cost.** None for a block that the links can carry. The worst answer that we found is now one transaction of 33 MiB in hex: the heap reached 231 MiB while it was decoded, garbage included.
Spares that all do so at once add up.

**Tests.** `TestASparesBlockCannotExhaustOurMemory`, `TestABlockOfAnyForkIsMeasuredBeforeItIsDecoded`.
