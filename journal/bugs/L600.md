# L600: a command paid again each time a node answered "already known"

**Status.** Fixed.

Case: known-transaction-drains-payer

**Found by.** An outside tester.

**How it showed.** Behind a gateway that hands each transaction on twice, `pool delegate` paid for 313 transactions within seconds. One lost answer cost two.

**Cause.** The wallet took a refusal beside a higher pending nonce for a rival sender, and went on to the next nonce with no limit. Its own transaction had raised that nonce.

**Fix.** `wallet.Pending` notes a transaction's id before any node sees it. A call keeps its nonce until a block shows another transaction with it. No client's words count. See [the decision](../decisions/pay-once.md).

**Cost.** Behind a node that refuses and cannot look a transaction up, a command sends one transaction a block. A true refusal is reported two blocks later.

**Test.** `TestACommandPaysOnceWhateverItsNodeAnswers`, in `pool/coordinator`.
