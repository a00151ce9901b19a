# L1510: while Izar had no date, its plan joined a seller's stake to the buyer's

**Status.** Fixed. Found by an outside tester. Case: undated-fork-joins-a-seller-to-its-buyer.

**How it showed.** A validator that was sold from a far epoch became a source of its buyer's.

**Cause.** [L1463](L1463.md) took an undated fork to come after every sale.

**Fix.** Such a fork may come at once.

**Cost.** None.

**Test.** `TestAComingSaleKeepsTheSellersStakeApartWhileTheForkHasNoDate`.
