# C606: `pool revoke`, `hot-key`, `deploy` and `payer --send-to` waited for a block for ever

**Status.** Fixed.

Case: revoke-never-gives-up

**Found by.** An outside tester.

**How it showed.** Behind a node that passed no transaction on, they still waited after 40 epochs, and held the folder's lock.

**Cause.** Only a record's expiry ended the wait, and notices and plain calls have none.

**Fix.** `wallet.Pending` is due 15 epochs after its sending, by our clock, whatever it carries.

**Cost.** None.

**Test.** `TestEachKindOfTransactionIsGivenUpAfter15Epochs`, in `pool/coordinator`.
