# L602: a command that was repeated before its block paid twice

**Status.** Fixed.

Case: repeat-pays-twice, quick-repeat-pays-twice

**Found by.** An outside tester.

**How it showed.** `pool bar` was killed after it had sent, and run again at once. Both records landed, and the second was void.

**Cause.** The repeat planned from the log alone, and queued behind the account's waiting transaction.

**Fix.** Each command that can send first waits for the account's earlier transactions. It then takes the nonce that was free in the block that it has read, so a block can take only one of the two. A record that loses its nonce is checked against the log before it is sent again. See [the decision](../decisions/pay-once.md).

**Cost.** Up to four blocks' wait behind a stuck transaction. Each writer opens the payer's vault, and makes two more requests.

**Test.** `TestARepeatBeforeTheBlockPaysOnce`, in `pool/coordinator`.
