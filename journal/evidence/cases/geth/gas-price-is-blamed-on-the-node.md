# A base fee over `--max-gas-price` is reported as a failing execution node

**Harm:** a wrong answer. The owner looks at a healthy node, and not at the flag that would end the wait.

**Promise:** docs/pool.md#pay-for-gas tells "a transaction with no block" from "execution nodes that all fail, lag or name no final block".

**Trigger**, on real geth v1.17.10: the base fee passes `--max-gas-price` after the command has sent. Its progress reads "waiting for a block, but execution node HOST fails or is behind". For the 40 blocks that the script watches, nothing names the price.

**Cause** (read): `Wallet.push` returns `ErrGasPrice`, and `Sender.Until` takes each error of `repair` for a node's. So it should also give up after 5 minutes, where the documents say 15 epochs, and `Wallet.poll` after 30 polls. A payer that has run short takes the same path.

**Fix to try:** show these two errors as the progress, and do not count them against the nodes' patience.

**Repeated:** 2 of 2 runs. **Control:** the base fee stays under the limit.
