# P1422: a discard with no guardian bound only the folders that shared its store

**Status.** Fixed. Found by a developer, by reading.

**How it showed.** A bar had dropped some keys of a delegated batch, and one folder discarded them. Another folder, or a backup, ordered them again.

**Cause.** Only the guardian could write to the log that dropped keys were given up.

**Fix.** The hot key writes a memo, a record that every fold takes as void. Folders read it as they read a cancellation. A thief of that key can end such orders with one, and gains no validator.
A plan that was never ordered has left nothing in the log, so it is each store's own.

**Cost.** Such a discard takes one record and waits for finality. With no ether it ends the folder's own orders, and then fails. v0.3.0 lists the record as void.

**Test.** `TestADiscardWithNoGuardianBindsEveryFolder`, `TestNoStrangersMemoEndsAnOrder` and `TestACopyOfADiscardsMemoEndsNoLaterOrder`. The model is `model/chainlog/discards.go`.
