# C12: a spare node could make an operator take 800 MiB at a proposal

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A spare answered with 70 KB of gzip: a block in JSON with ten million empty transactions.

**Cause.** The number of transactions, and the block's size, were checked only after the block was decoded.

**Fix.** Under every fork, a block in JSON may have 400,000 values, and one in SSZ the size that the links carry. Both are checked first. An answer may have 33 MiB, where it had 48.

**Cost.** None for a block that the links can carry. The worst answer that we found is now one transaction of 33 MiB in hex: the heap reached 231 MiB while it was decoded, garbage included.
Answers of over 16 MiB are decoded one at a time, so each further hostile spare adds only its answer.

**Tests.** `TestASparesBlockCannotExhaustOurMemory`, `TestABlockOfAnyForkIsMeasuredBeforeItIsDecoded`.

**Attacked.** Several spares could each have 33 MiB decoded at once. Such answers now take turns, and no block in SSZ waits for them, nor one of up to 16 MiB in JSON (`TestHugeAnswersAreDecodedOneAtATime`).
Every other request has a limit on its answer, but for the stream of events.
