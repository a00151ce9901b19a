# A correction reports success, and the mistaken fee recipient takes effect afterwards

**Harm:** lost money, after a wrong answer.

**Promise:** docs/pool.md#pay-for-gas: "Before it plans, it waits four blocks for what an earlier command has sent, and then replaces that."

**Trigger**, on real geth v1.17.10:

1. `pool policy --fee-recipient WRONG` sends its transaction, and the base fee passes its offer.
2. The owner sees the mistake, presses Ctrl-C, and then runs `pool policy --fee-recipient RIGHT`, with the address that the pool has had so far.
3. That waits four blocks "for the account's earlier transactions", sends nothing, and exits 0 with RIGHT as the only policy. It does not say that a transaction still waits.
4. Gas gets cheaper, and the first transaction lands. The final policy pays WRONG from its epoch on, with no end.

A policy's record counts only if it lands early enough for its first epoch, so this window is short: by the code, about two epochs at most. Other orders last 15 epochs. A proxy delays the offer while other traffic raises the base fee; from then on geth holds it.

**Cause** (read): `Wallet.CatchUp` succeeds once blocks have passed the waiting transactions over, and leaves their replacement to the command's own calls. `coordinator.command.read` then plans by a log without them. A command that finds nothing to order makes no call, so the nonce stays open.

**Fix to try:** if `awaited > planned` when a writing command ends, fill those nonces with transfers to the account itself and wait for them, or fail and say that an earlier order may still land.

**Repeated:** 3 of 4 runs. In the other, with epochs of 16 s, the transaction landed too late and was void; the script now has epochs of 64 s, and showed it in 2 of 2. **Control:** the base fee falls before step 2. The correction then orders RIGHT again, and WRONG holds only for the epoch or two between the two policies.
