# L631: a node that says "failed" of a sound transaction causes a second payment

**Status.** Fixed. A person who runs the command again, on a liar's word, can still pay again.

**Found by.** The author of the fix for [L601](L601.md), as what that fix leaves.

**How it showed.** A node turned the status of each receipt to 0, and the wallet paid twice. By reading, a forged log in which a record is void could cause three payments.

**Cause.** Any failed receipt bought one more nonce, and any void copy another sending, on one node's word.

**Fix.** Only a receipt that shows a lack of gas buys a nonce, and any other node's good receipt overrules it. A void record is not sent again while another node with a recent head has a different log.

**What that left.** A reorg really can leave a transaction short of gas, or put two records in the wrong order, and the tests of reorgs demanded that the command then pays again. A lying only node can give, answer for answer, what an honest one gives after such a reorg. Nothing that an execution node says is signed, so no rule of ours tells the two apart. It would take a light client of the beacon chain.

**An attempt that failed.** We let no failed receipt buy a nonce. The marked test then passed, as did 24 more of the wallet's 26. `TestRecordsLandThoughAReorgMakesThemTheirLanesFirst` failed: after an honest reorg, no record landed. And the payment only moves to the repeat. That must send again after such a reorg, and a liar that also hides the record shows it the same answers. The attempt was taken out.

**The second fix.** So the command no longer decides on one node's word. It pays again only if a second node shows the failed receipt, or the same log with the void record. With a second node that is silent it waits, and with none it stops and says how to go on. URLs with the same host and port are one node, and so are the spellings of loopback. Two other names of one machine still count as two: nothing that a node says could show that. The test of the reorg has a second node now.

**Cost.** After such a reorg, a pool with one node must run its command again. One request to each fallback after a failed receipt, and two before a void record is sent again. A fallback on another branch ends such a command after five minutes, with both nodes' names.

**Test.** `TestAFalseReceiptCostsNoSecondPayment`, `TestAFallbackOverrulesAForgedLackOfGas`, `TestAVoidRecordIsPaidForAgainOnlyIfNoNodeDisputesTheLog`, `TestAVoidRecordIsNotPaidForAgainOnOneNodesWord` and `TestAnOnlyNodeThatForgesALackOfGasCostsNoSecondPayment`.
