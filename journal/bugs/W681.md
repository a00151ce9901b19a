# W681: a repeated withdrawal was written again as a new one

**Status.** Fixed.

Case: repeated-withdrawal-is-new

**Found by.** An outside tester.

**How it showed.** One validator began to exit between two runs of `pool request withdraw --all`. The other's withdrawal then lay in two files, both called new.

**Cause.** A repeat was known only by the hash of the whole set.

**Fix.** Each withdrawal is looked for in the other sets, as a top-up is. The command then fails with `conflict`, and names that set.

**Cost.** To take the same amount again in another set, move the first out of `requests/`.

**Test.** `TestAWithdrawalIsInOneSetOnly`.
