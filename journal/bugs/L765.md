# L765: under Izar, an epoch could not be booked if the last validator sat it out

**Status.** Fixed. Found by an outside tester. Case: izar-rest-blocks-the-epoch.

**How it showed.** The epoch stayed a gap with every truthful node.

**Cause.** `checkWhole` looked for a short list after the empty entries had been dropped.

**Fix.** The reader checks each node's own list against the known activations. `checkWhole` is gone.

**Cost.** None.

**Test.** `TestUnderIzarAnEpochIsBookedThoughTheLastValidatorSitsItOut`.
