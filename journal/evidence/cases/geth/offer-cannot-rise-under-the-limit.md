# A command cannot raise its tip once the base fee is half of `--max-gas-price`

**Harm:** a stuck change. `pool hot-key`, the remedy for a theft, fails after 15 epochs, although blocks would take it at 60% of the limit.

**Promise:** docs/pool.md#pay-for-gas: "If blocks pass a transaction over, the command raises its offer, up to `--max-gas-price`."

**Trigger**, on real geth v1.17.10: the base fee is 1.2 gwei, the node advises a tip of 0.01 gwei, and blocks want 0.012 (geth's `--gpo.maxprice` and `--miner.gasprice`). `pool hot-key --max-gas-price 2` offers a tip of 0.01 under a fee cap of 2. geth refuses each of about 20 later offers with "replacement transaction underpriced". The command ends with "no block has taken it in 15 epochs", and geth still holds the first offer.
With the default limit it takes a base fee of 50 gwei.

**Cause** (read): `Wallet.fees` begins with `Cap = min(2*base + tip, limit)`. geth takes a replacement only if the tip *and* the cap both rise by a tenth. `Wallet.push` raises the tip and clamps the cap to the limit, so no replacement can pass. It also raises the cap in each round, so a cap that begins lower comes to the same end. `affordable` is such a limit too, for a payer that holds little.

**Fix to try:** keep the first cap some tenths under the limit, and give the offer that reaches the limit all the tip that the command would ever pay.

**Repeated:** 2 of 2 runs. **Control:** with `--max-gas-price 10` the third offer lands, at about 1.2 gwei.
