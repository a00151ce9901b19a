# `pool revoke --all` succeeds, and the delegation takes effect afterwards

**Harm:** security, after a wrong answer. The guardian goes offline in the belief that no key is delegated, and the folder's key can then create and exit validators.

**Promise:** docs/pool.md#pay-for-gas: "Before it plans, it waits four blocks for what an earlier command has sent, and then replaces that."

**Trigger**, on real geth v1.17.10:

1. `pool delegate --exits 5000` sends its transaction, and the base fee passes its offer.
2. The owner presses Ctrl-C. That command warns that its transaction may yet enter the log, so the owner runs `pool revoke --all`.
3. It waits "for the account's earlier transactions", says "No key has a delegation.", sends nothing and exits 0. geth still holds the delegation.
4. Gas gets cheaper within the record's 15 epochs. `pool delegations` now lists the key with its 5,000 exits.

**Cause and fix:** those of [undone-order-lands-later](undone-order-lands-later.md). By the code, `pool rule --withdraw` and `pool discard` are in the same position. They were not run.

**Repeated:** 2 of 2 runs. **Control:** the base fee falls before step 2's revocation, which then revokes the key.
