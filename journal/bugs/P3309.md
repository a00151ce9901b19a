# P3309: a repeated import or plan ignored its customer

**Status.** Fixed.

**Found by.** An outside tester (a model). Cases: import-drops-its-customer, batch-name-takes-another-customer.

**How it showed.** `pool import --customer` left the earlier customer in silence. A batch's name that was used again for another customer succeeded, with the first one's validators.

**Cause.** Once a key had shares, neither command compared the customer, since the validator might have been sold.

**Fix.** The import warns, and its JSON has `not_applied` for the customer and the policy. A plan that names a customer is a repeat only if that is the validators' first, or was before a correction. Otherwise it is a `conflict`.

**Cost.** None. A plan with no customer still matches any batch, since a first customer can be given later.

**Test.** `TestASecondImportSaysThatItChangesNoFeeRecipient` and `TestABatchsNameGivesNoValidatorsToAnotherCustomer`.
