# A new fee recipient brings a dated sale forward, in silence
Kind: wrong payee; from commit 09938416, the fix of `sale-keeps-the-date-of-a-dropped-draft`
Takes: plain use. A sale with a later `--customers-from`. Then a file with no column of customers changes the seller's fee recipient
Breaks: P126; `pool settings apply --help` ("A validator or a column that it lacks stays as it is")
Seen: 2 of 2 runs at 9b40afb6; control 0 of 1; at 5f29342c, 0 of 1

The sale was dated to epoch 2017. The second command listed one change, of the recipient. Epochs 1026 and 1027 then paid the buyer 190,660,251 gwei, and the seller nothing.

Cause: the first loop of `changeCustomers` (internal/pool/coordinator/settings.go) moves any last term that begins after the new recipient. It cannot tell a draft's date from one that the owner has named.

Control: the recipient is not changed.

Fix to try: note in the book that a draft has dated a term, and move only such a term.
