# After "Share a store", a sale in the second folder erases the seller's whole history
Kind: lost data and money; the fix L760 is incomplete
Takes: plain use. The steps of docs/pool.md#share-a-store, and then the second folder writes before the first does
Breaks: P89 (folders that share a store share the customers), P126, B17
Seen: 2 of 2 runs; control 0 of 1

The manual copies three files, and not `customers.cbor`. Even after `pool status` in the first folder, the second's report exited 0 and gave all income to no customer.
Its `pool settings apply` then took the buyer for a first customer. The first folder's next `pool resume` merged that over its own file. Epochs from before the sale, worth 262,841,733 gwei, went to the buyer, and the file no longer named the seller. No command failed.

L760's entry says that such a folder "knows none" for a while. It is marked as fixed, and neither the README nor docs/ has the case or the erasure.

Cause, by reading: only a writing command calls `shareCustomers`. `changeCustomers` (internal/pool/coordinator/settings.go) dates a customer from epoch 0 if the book has no terms, and `Book.Merge` replaces whole histories by their time.

Fix to try: have the manual copy `customers.cbor`. In the code, let no history replace another that it has never seen: keep the earlier terms, or fail the reports until a person decides.
