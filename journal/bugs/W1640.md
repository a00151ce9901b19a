# W1640: a batch that exchanged a dead member denied the deposit that it had just written

**Status.** Fixed. Found by an outside tester. Case: exchanged-batch-denies-its-deposit. No release has it.

**How it showed.** A delegated `pool create --batch` wrote the deposit, and failed with "no deposit". Each repeat said `"new": false`.

**Cause.** Since the fix of [P911](P911.md), a run can order another try. It still looked up the ids that it had listed at its start.

**Fix.** It looks up the leading try of each.

**Cost.** None.

**Test.** `TestTheRunThatExchangesAMemberHandsOutItsBatch`.
