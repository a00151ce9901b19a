# After the pool changes its fee recipient, the payouts withhold fees that the pool's former account got
Kind: wrong payout, from the fix L768
Takes: a validator whose fee recipient was given as the pool's own address, as with `pool plan --fee-recipient`; later `pool policy --fee-recipient` with another account
Breaks: docs/accounts.md#payouts in its intent. By its letter, the address is the validator's "own"
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 does not have it (0 of 1)

acme's blocks paid the pool's account 0x2222… before and after the change, and nothing of acme's settings changed. Without the change the payouts owe acme those fees. With it, 96,312,294 of acme's 474,594,919 gwei became `own_recipient_gwei`, and were left out of its payout. Neither result warns of it.

Cause: `hasOwnRecipient` (internal/pool/accounts/payees.go) compares the validator's recipient only with the pool's of the same epoch.

Fix to try: count each account that has been the pool's recipient as the pool's. Or have `pool policy` name the validators that stay with the former account.
