# L1825: a customer that v0.3.0 has backdated can be charged another's fees

**Status.** Fixed. Found by an outside tester. Case: backdated-sale-by-v030-charges-the-buyer, which now passes.

**How it showed.** v0.3.0 dated a sale to before the seller's fee recipient began. The payouts charged the buyer both accounts' fees, and asked nothing.

**Cause.** v0.3.0 erases the seller from those epochs, and writes no note for [L1802](L1802.md).

**Fix.** If a recipient began after the last sale's date, and before that sale was entered, the payouts ask whose it is.

**What stays open.** A history has only the time of its last change. A correction from epoch 0 leaves the same record as a first customer that was named late, and a sale dated to an account's first epoch the same as one entered late with its buyer's account. To ask about those would ask about ordinary validators for ever. A later change overwrites that time, so the question ends with it.

**The fix that closed it.** A stored history now says up to when its changes went unnoted, and no later change moves that time. The payouts ask about each account that a validator had before it, unless the change was no later than the dealing. That replaces the guess from the last change. The notes are fields of the file again, and not a made-up first term, which only served v0.3.0's program and had left v0.3.1's `assumed_until` unread. v0.3.1's `awaited_recipients` is dropped: each account that it names is in this doubt anyway.

**Cost.** A pool that set or changed customers after their fee recipients, on an earlier release, is asked. `--none-backdated` answers for all.

**Tests.** `TestACustomerThatTheEarlierReleaseHasErasedIsNotPaidTwice`, `TestThePayoutsAskAboutAnAccountThatBeganBeforeItsSaleWasEntered` and `TestTheCustomersOfV031AreRead`.
