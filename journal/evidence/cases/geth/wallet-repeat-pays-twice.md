# A repeat with `--transactions` pays for a record that still waits at the node

**Harm:** lost money: one record's gas and fee.

**Promise:** docs/automation.md#repeat-a-command: "It finishes what is left, and pays for nothing twice."

**Trigger**, on real geth v1.17.10: the base fee passes the offer of `pool bar`, and the owner interrupts it. The repeat has `--transactions`, which the product suggests whenever the payer cannot afford a quote. It writes the record again, with no word of the waiting one. The other wallet sends it. When gas gets cheaper, the first transaction lands too, and is void.

**Cause** (read): `CatchUp` gives up its wait after four blocks, and counts on the next call to replace the transaction. `Sender.SendSealed` exports that call instead, so it takes no nonce of the payer.

**Fix to try:** while the payer has a waiting transaction, cancel that first, or refuse to export and say why.

**Repeated:** 2 of 2 runs. **Control:** the payer sends the repeat, which replaces the first transaction. One is paid for.
