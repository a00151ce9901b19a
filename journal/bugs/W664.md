# W664: a failed `pool settings apply` had changed the customers

**Status.** Fixed.

Case: failed-apply-changes-customers

**Found by.** An outside tester.

**How it showed.** The command refused its `--from-epoch` with `"applied": false`. The next epochs were booked to the new customer all the same.

**Cause.** The customers were saved before the policies were drafted.

**Fix.** They are saved last. A draft or a wallet's file must not carry their names, so those two routes still save them at once, and say so, also as `customers_saved`.

**Cost.** None.

**Test.** `TestRefusedSettingsChangeNoCustomer`.
