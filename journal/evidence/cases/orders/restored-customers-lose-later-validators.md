# Restoring `customers.cbor` silently erases the customers of all later validators
Kind: lost data; a regression, from the fix W782
Takes: a damaged `customers.cbor`, restored from a backup as the error advises. The store is an intact `pool.db`
Breaks: B17 (never lose data that was confirmed as saved), P126
Seen: 2 of 2 runs; control 0 of 1. Another control failed in its set-up. v0.3.0 does not have it (`--old`, 0 of 1)

A validator was made for bolt after the backup. The error said "restore it, or move it away to go by the store's copy". After the restore, the report exited 0 with no warning, and the payouts gave bolt's income to the customer with no name.
The store still had bolt then. The next `pool plan` overwrote that last copy.

Cause, by reading: without a shared store, `readCustomers` (internal/pool/folder/customers.go) lets the file alone count, also for validators that it has never heard of. `updateCustomers` then saves that over the store's copy.

Fix to try: let the file win only for the validators that it lists, take the others from the store, and say where the two differ.
