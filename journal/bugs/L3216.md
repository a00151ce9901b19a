# L3216: the forecast took an unsent top-up for sent, and a sent one for unsent

**Status.** Fixed. Found by an outside tester (a model). Case: consolidation-hides-an-unsent-top-up, sent-top-up-blocks-an-exit-for-good and broadcast-misses-an-unsent-top-up.

**How it showed.** A validator was filled past 2,048 ETH. Another's exit was refused for a top-up that the chain had credited. `pool broadcast` saw no top-up at all.

**Cause.** The first form of [the forecast](../decisions/one-forecast.md) compared the bare balance, which consolidations and withdrawals also change, and kept its note only in the store.

**Fix.** It compares the stake once all that is pending is done. Each consolidation that leaves a file raises the total. The folder keeps a copy of the note. That alone did not pass the second case, whose withdrawal no block had yet: the stake is now also held against the validator's last written withdrawal, and against a consolidation whose source may have exited instead (later-withdrawal-revives-a-top-up, exited-source-revives-a-top-up). That rule at first took any larger shortfall for the withdrawal (old-withdrawal-hides-an-unsent-top-up), and now asks that the two match within an ether.

**Cost.** A top-up of type 0x01 counts only once it is sent, since the sweep leaves no trace of it. Beside a withdrawal of about the same amount, or several that the chain did not show when it was written, a sent top-up still looks unsent until its file is moved away. It is an inference from sums: an unsent top-up can pass for sent if another deposit, or rewards, make up its amount, or if a shortfall happens to match the last withdrawal.

**Test.** `TestNeitherAConsolidationNorAWithdrawalHidesWhetherATopUpWasSent`, `TestATopUpIsToldFromAWithdrawalThatWasOnlyWritten`, `TestAConsolidationWhoseSourceHasExitedInsteadRevivesNoTopUp`, `TestAnOldWithdrawalHidesNoUnsentTopUp`.
