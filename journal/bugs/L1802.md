# L1802: fees between a sale and its fee recipient could go to the wrong customer

**Status.** Fixed. Suspected by an outside tester (sale-by-v030-charges-the-buyer), and widened by a developer.

**How it showed.** One customer was charged what the other's account had got: after a sale by v0.3.0, a sale dated after its recipient, a sale in two commands, a repeat once the recipient had begun, or a correction from epoch 0.

**Cause.** With no note, the payouts took an account for that of the epoch's customer. The note of [L1466](L1466.md), [L1506](L1506.md), [L1800](L1800.md) and [L1801](L1801.md) was written only if one command saw both halves of a sale.

**Fix.** One rule, in `accounts/owners.go`: an own recipient is the customer's only if its validator has had it under no other. Otherwise the payouts name the validator, the epochs and the account, and fail until the owner says whose it is. That note is gone. A backdated change erases a customer from the terms, so it now notes whom it has replaced, whatever else the command does.

| Not chosen | Why |
|---|---|
| To store the account that a sale names | v0.3.0, a repeat and a sale in two commands store none, so the rule would be needed beside it |
| To take a correction that keeps the account at its word | It was built first. But an account also looks kept while the next one is only drafted |
| To ask about an account that two customers have on different validators | One late sale would put all of a seller's validators in doubt for ever |

**Cost.** A flag in each payout that has fees in such an account. That includes the dated and the drafted sales that the note had settled by itself, and a customer whose name was changed or corrected. The sheets have no slots, so the error names epochs. What v0.3.0 has backdated is [L1825](L1825.md).

**Tests.** `TestThePayoutsAskWhoseAnAccountIsThatTwoCustomersHaveHad`, `TestASaleThatIsRepeatedAfterItsRecipientHasBegunChargesEachItsOwnFees`, `TestACustomerThatACorrectionRemovesIsChargedWhatItsAccountHasGot`, `TestASaleThatBeginsWithItsRecipientNeedsNoWordFromTheOwner` and the drawn histories. The mutants `payouts-guess-a-shared-account` and `backdating-forgets-the-seller`.
