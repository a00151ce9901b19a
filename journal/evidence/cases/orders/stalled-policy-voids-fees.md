# Fees that the pool has got count as nothing if a new fee recipient becomes final late
Kind: lost money; a regression, from the fix L770
Takes: a change of fee recipient, and a finalised block that stands still past the change's epoch
Breaks: P127 (a block's value is its priority fees), P38, B15
Seen: 3 of 3 runs, one with `--own`; control 0 of 1. v0.3.0's report on the same chain equals the chain's books

`pool policy --fee-recipient` was sent while the execution nodes' finalised block stood still. A policy counts once it is final, so the members went on paying the pool's former account. Then finality came back, and the command succeeded.
Of 24 self-built blocks that paid the pool, the report called 16 a builder's and unpaid. It booked 152,750,177 of 334,405,194 gwei, exited 0, and wrote payouts that were short by the rest. The sheets never change, and booking the span again gives the same.
With `--own`, a validator gets a recipient of its own. The loss then begins in the policy's first epoch, and not after four.

The stall is a proxy before the execution node. The beacon node went on finalising, and the report ran only after the stall.

Cause, by reading: `Roll.isPayee` (internal/pool/accounts/payees.go) goes by the policy's epoch in the log, with a lag of four epochs or none. Members follow a policy only once its record is final. `dropUnpaid` then zeroes the block, and calls it a builder's.

Fix to try: count a block that pays any account that is or was the pool's. For a validator with its own recipient, such a block must also stay out of `own_recipient_gwei`.
