# P1216: a stopped source blocked the renewal of a customer's target

**Status.** Fixed. Found by a tester. Case: stopped-source-blocks-a-customers-renewal.

**How it showed.** The renewal was refused for a source of another customer. No release has it.

**Cause.** The fix of [W1213](W1213.md) counted stopped sources, which have no customer.

**Fix.** Only validators that the pool runs are compared.

**Test.** `TestARenewedTargetPassesAStoppedSourceOn`.
