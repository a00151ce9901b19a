# L1121: a sale in a second folder erased the seller's history

**Status.** Fixed. Found by an outside tester. Case: newly-shared-store-erases-a-seller.

**How it showed.** A folder that had just joined a shared store took the buyer for a first customer. The first folder then gave the seller's epochs to the buyer too.

**Cause.** Of two histories the later replaced the other whole, also where it had only assumed that there was no earlier customer.

**Fix.** A history notes up to which epoch it only assumes. A merge takes those epochs from the other copy.

**Cost.** A note in `customers.cbor`, stored as [L1511](L1511.md) says. A folder that has seen no copy still reports no customers, so the manual now copies the file.

**Test.** `TestASaleInACopyThatNeverKnewTheSellerKeepsItsEpochs`.
