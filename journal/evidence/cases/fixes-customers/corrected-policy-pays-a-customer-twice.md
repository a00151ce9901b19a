# A mistaken policy that is corrected in the other order still pays a customer twice, for good
Kind: wrong payout; L1124 is incomplete
Takes: plain commands. `pool policy --fee-recipient ACME` with the key forgotten; the same with the key; then `pool policy --fee-recipient POOL`
Breaks: P129; docs/accounts.md#payouts (less "what the chain has sent to its validators' own fee recipients"). The rule that this page gives for whose an account is does predict it, and no command warns
Seen: 2 of 2 runs; control 0 of 1

The span begins after all three policies are in force. Acme's account got 185,971,058 gwei. The payouts have `own_recipient_gwei` 0, and owe acme that sum again. By the code, so does every later span.

Cause: `splitTerms` (internal/pool/accounts/payees.go) sets `wasPools` only when the validator's effective recipient changes. That last happened with the mistake.

Control: the last two commands in the other order.

Fix to try: the log cannot tell this from a validator that is kept on the pool's old account. Have the payouts name each account that is not the pool's present one, and that they count as the pool's. By reading, the owner's remedy for later epochs is `--clear fee-recipient`, and then to set it again.
