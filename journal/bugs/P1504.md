# P1504: the advice on a sale's date was refused, and could move another sale

**Status.** Fixed. Found by a developer, who adapted the case sale-keeps-the-date-of-a-dropped-draft. No release has it.

**How it showed.** The refusal of [L1220](L1220.md) asks for `--customers-from`, and the command line refused that flag. By reading, a file that corrected one customer from epoch 0, and gave another validator a fee recipient, also gave that one's whole history to its coming buyer.

**Cause.** L1220 was tested below the command line. Its rule took the flag for every coming buyer with a new recipient.

**Fix.** The command line lets the flag through for such a buyer. It dates an earlier file's sale only in a run that changes no customer.

**Cost.** Such a file takes two runs.

**Test.** `TestTheAdviceOnASaleWhoseDraftIsDroppedWorks`, `TestACorrectionOfOneCustomerBackdatesNoOtherSale`.
