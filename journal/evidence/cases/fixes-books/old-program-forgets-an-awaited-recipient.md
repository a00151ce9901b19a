# Once v0.3.0 changes any customer, a buyer is charged the seller's fees again
Kind: wrong payee; a gap in the fix L1466
Takes: a sale whose fee recipient is drafted and late, and then v0.3.0 naming another validator's customer in the same folder
Breaks: docs/accounts.md#payouts (a recipient is "the seller's while the new one of a drafted sale has not begun")
Seen: 2 of 2 runs at 7dd788ec; control 0 of 1. v0.3.0 alone has no such rule

v0.3.0 reads the new `customers.cbor`, and saves its change. The present program's payouts then charged the buyer 136,424,084 gwei that the seller's account had got. Nothing warns, and the changelog's steps for the upgrade do not forbid the old program.

Cause: `updateCustomers` (internal/pool/folder/customers.go) builds the file anew from the book, so v0.3.0 drops the field `awaited_recipients`. By reading, a v0.3.0 folder drops it from a shared store too. A folder that has the field keeps it, and one that first reads the store afterwards lacks it.

Control: the present program names that other customer.

Fix to try: say in the changelog that v0.3.0 must not write a pool's folder or store after the upgrade.
