# After a reorg, `pool policy` says that the log has not taken a fee recipient which it has just put in force
Kind: wrong answer
Takes: a reorg delays the policy's record into the second epoch after its draft. Here that is two blocks; on Ethereum it takes a deep reorg, or a long wait for a block after one
Breaks: B15
Seen: 3 of 3 runs, one of them in another script; control 0 of 1

The first record becomes void. The command drafts a second with a later epoch, pays for it, and waits until it is final. It then exits 1 with the first record's error: "the log has not taken a mandate to change the pool's policy". `pool log` shows that the second counts, so the fees go to the new address although the owner was told otherwise.

Cause (read): `command.enact` adds a record to `c.mandates` once the head has it. `command.settle` returns the failure of any record there, also of one that a later draft has replaced.

Fix to try: take a record out of `c.mandates` when its order is drafted again.
