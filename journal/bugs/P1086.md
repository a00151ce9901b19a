# P1086: an operator that left a pool before it stopped a key refused that key for the next pool

**Status.** Fixed.

Case: leaver-refuses-a-stopped-key

**Found by.** An outside tester, on real processes.

**How it showed.** The second pool paid for its claim, and each import failed.

**Cause.** [P589](P589.md) needs the stop's certificate, which an operator that no longer serves the pool never stores.

**Fix.** A record with no share makes way for another pool's first import. That is still refused while a pool that the operator serves has the key.

**Cost.** None. Such an operator still takes the key only by an import, and not by a later move.

**Test.** `TestALeaverTakesAKeyOfWhoseStopItNeverHeard`.
