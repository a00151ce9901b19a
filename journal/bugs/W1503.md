# W1503: dear gas was reported as a failing node

**Status.** Fixed. Found by an outside tester, on geth. Case: gas-price-is-blamed-on-the-node.

**How it showed.** The base fee passed `--max-gas-price` after the sending. The progress blamed the node, and the wait ended after a node's five minutes.

**Cause.** Each error of a look at a waiting call counted as a node's.

**Fix.** A price over the limit, or over what the account holds, is the call's obstacle. The progress and the last error name it. Over the limit, the call waits for its 15 epochs.

**Cost.** None.

**Test.** `TestACallOutwaitsGasThatIsTooDearAndNamesIt`.
