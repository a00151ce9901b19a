# L601: a command paid twice behind a back end that lags, and four times behind a node that hides transactions

**Status.** Fixed.

Case: lagging-back-end-pays-twice

**Found by.** An outside tester.

**How it showed.** With nonces from a current node, and blocks from one three blocks behind, `pool bar` paid twice. A node that denied each transaction made a command pay four times.

**Cause.** A used nonce with no receipt, and no block that listed our transaction, counted as proof that another transaction had the nonce.

**Fix.** The wallet now needs that other transaction, and checks its signature. Until then it waits. See [the decision](../decisions/pay-once.md).

**Cost.** The wallet fetches whole blocks while a used nonce has no receipt. A nonce that another kind of wallet has used is never explained, so the command fails after 15 epochs.

**Test.** `TestACommandPaysOnceWhateverItsNodeAnswers`, in `pool/coordinator`, and `TestANodeThatDeniesEachTransactionCannotEmptyTheAccount`, in `eth/wallet`.
