# `pool payer --send-to` cannot empty an account at which two transactions wait

**Harm:** a stuck command. It holds the folder for 15 epochs and fails, and so does its repeat. The ether stays in the account, as after a theft of the folder, while gas stays dearer than the old offers.

**Promise:** docs/pool.md#pay-for-gas: "`pool payer --send-to ADDRESS` empties it", and a command "waits four blocks for what an earlier command has sent, and then replaces that".

**Trigger**, on real geth v1.17.10: a command sends two transactions, as `pool deploy` and `pool replace` do, and is interrupted. The base fee rises from 1 to 4 gwei, past both. A proxy delays the offers until then. geth refuses each offer of the sweep: "insufficient funds for gas * price + value: balance 1000000000000000000, queued cost …, overshot …". The command's error says that the sweep "may still land", and gives no remedy.

**Cause** (read): `planSweep` gives the whole balance to the first open nonce. geth wants the balance to cover all of an account's waiting transactions, and the second is still there. `launch` does not believe a refusal while the pending nonce is higher, so it goes on for the call's whole lifetime.

**Fix to try:** replace each waiting nonce but the last by an empty transfer, and sweep under the last.

**Repeated:** 2 of 2 runs, with two commands in each. **Control:** one transaction waits, and the sweep lands in about ten blocks.
