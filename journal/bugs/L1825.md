# L1825: a customer that v0.3.0 has backdated can be charged another's fees

**Status.** Narrowed. Found by an outside tester. Case: backdated-sale-by-v030-charges-the-buyer, which now passes.

**How it showed.** v0.3.0 dated a sale to before the seller's fee recipient began. The payouts charged the buyer both accounts' fees, and asked nothing.

**Cause.** v0.3.0 erases the seller from those epochs, and writes no note for [L1802](L1802.md).

**Fix.** If a recipient began after the last sale's date, and before that sale was entered, the payouts ask whose it is.

**What stays open.** A history has only the time of its last change. A correction from epoch 0 leaves the same record as a first customer that was named late, and a sale dated to an account's first epoch the same as one entered late with its buyer's account. To ask about those would ask about ordinary validators for ever. A later change overwrites that time, so the question ends with it.

**Cost.** A question about a buyer's account, if its dated sale took longer to enter than its recipient took to begin.

**Tests.** `TestThePayoutsAskAboutAnAccountThatBeganBeforeItsSaleWasEntered`, and `TestACustomerThatTheEarlierReleaseHasErasedIsNotPaidTwice`, expected to fail.
