# L1501: an order that blocks had passed over landed after its correction

**Status.** Fixed. Found by an outside tester, on geth. Cases: undone-order-lands-later, revoked-delegation-lands-later, wallet-repeat-pays-twice, sweep-behind-two-stuck-transactions.

**How it showed.** A mistyped fee recipient, or a delegation, was interrupted while gas was too dear for it. The correction found nothing to do, and succeeded. The first order landed once gas was cheaper. A repeat with `--transactions` had both wallets pay, and a sweep behind two such transactions never landed.

**Cause.** A command left the replacing of such transactions to its own calls, and it may have too few.

**Fix.** `Wallet.CancelPassedOver` gives each nonce that is left an empty transfer, and doubles its fees at each refusal. Each command that gives orders ends with that, and fails if it cannot. An export and a sweep begin with it. An export goes on after 16 slots and says so, since a thief of the payer's key must not stop one.

**Cost.** 21,000 gas for each such transaction. A command of another folder has another payer, and cannot cancel it.

**Test.** `TestAnOrderThatBlocksPassedOverDoesNotLandAfterTheNextCommand`, `TestACommandFailsIfItCannotCancelAnEarlierOrder`, `TestACancellationOutbidsAHighTipAtOnce`, `TestASweepPassesTwoTransactionsThatWait`. The simulated node now counts queued costs, as geth does.
