# L1507: a top-up went to a leanXMSS key that might be lost

**Status.** Fixed. Found by an outside tester.

**How it showed.** Two members had lost their parts, and one of them was down. `pool top-up` succeeded, and after the fork 132 ETH lay under a key that did not attest.

**Cause.** [L1461](L1461.md) refused only a key that was known to be lost.

**Fix.** Three members must show that they can sign with it, as for a consolidation.

**Cost.** A top-up of such a validator, or of its source, waits for them.

**Test.** The row "no member's table" of `TestEachCommandGoesByEachStanding`.
