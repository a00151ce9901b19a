# P1922: a sale that is called off makes the payouts ask about the buyer's account

**Status.** Fixed. Found by an outside tester. Case: cancelled-sale-blocks-the-payouts.

**How it shows.** A validator is sold, and its buyer later changes its fee recipient. A second sale is entered for a far epoch, and called off. The payouts then fail, and say that the seller has had the buyer's new account. Nobody is charged wrongly.

**Cause.** The fix of [L1825](L1825.md) takes a history's last change for the time at which its last term was entered. To drop a future term moves that time too.

**Not tried,** for want of time. We kept that fix, since without it the payouts are wrong in silence.

**The fix that closed it.** The guess from the last change is gone: see [L1825](L1825.md).

**Cost.** None.

**Tests.** `TestASaleThatIsCalledOffPutsNoAccountInDoubt`.
