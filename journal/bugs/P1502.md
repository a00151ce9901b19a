# P1502: an offer could not rise once the base fee was half of the limit

**Status.** Fixed. Found by an outside tester, on geth. Case: offer-cannot-rise-under-the-limit.

**How it showed.** Blocks wanted a higher tip than the node advised. geth refused each later offer, and `pool hot-key` failed after 15 epochs.

**Cause.** A replacement must raise the cap too, and the first cap was the limit already.

**Fix.** The first cap takes at most half of the room under the limit. An offer that none could replace takes eight times the tip.

**Cost.** That tip, within `--max-gas-price`. Blocks that want more still pass it over.

**Test.** `TestAnOfferRisesUntilBlocksTakeItAtAnyBaseFeeUnderTheLimit`.
