# After a mistaken policy has been undone, the payouts pay a customer its fees twice, for good
Kind: wrong payout
Takes: plain commands. `pool policy --fee-recipient ACME` with the validator's key forgotten; at once `pool policy --fee-recipient POOL`; then the right `pool policy KEY --fee-recipient ACME`
Breaks: P129, as docs/accounts.md#payouts has it: the customer is due the rest, less "what the chain has sent to its validators' own fee recipients"
Seen: 2 of 2 runs; control 0 of 1

The span begins after all three policies are in force. The chain sends the fees of acme's blocks, and of no others, to acme's account: 167,562,478 gwei in one run. The payouts give `own_recipient_gwei` as 0, and owe acme that sum again. The report exits 0 with no warning. By the code, every later span is the same until acme takes another address.

Cause: `splitTerms` (internal/pool/accounts/payees.go) counts as the pool's every account that a pool-wide policy has ever named, for however short a time. That is the fix for `pools-former-account-counts-as-own`, and docs/accounts.md does not state it. A pool that began with its first customer's account as the pool's recipient should meet the same (only read).

Control: the first two commands are left out. `own_recipient_gwei` is then what the chain has sent.

Fix to try: the log cannot tell whose a former account is. Have `--payouts` refuse a span in which one was paid as a validator's own, until a flag says whose it is.
