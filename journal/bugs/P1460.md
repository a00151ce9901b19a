# P1460: a possible lie of one node left a gap in the books beside a sound node

**Status.** Fixed. Found by the project's sweep of wrong fields, which had excused it.

**How it showed.** 23 of the sweep's cases left a gap that a person had to fill: a wrong sync committee or sync reward, another epoch's attestation rewards, a parent that skips a block, an activation epoch, another validator's key, and a bid's promised payment.

**Cause.** Two nodes give no majority, and nothing else was asked.

**Fix.** Each difference is held against something else that the same node says.

| Difference | What settles it |
|---|---|
| A consensus amount | A node is refuted if its own balances have moved by just what the other says. That is done while drafting, since the states are gone later |
| Who owed an empty slot, whether a vote was due, and a leak | The state's proposers, and the penalties |
| An activation | The earlier counts, unless it is before its own eligibility. It only says from when to ask |
| An index | Each node is asked for that key alone |
| A bid | Its withdrawal, then whether just the promise was paid, and for a withheld one its fee recipient |

A check of each node's balances by themselves was not built. A withdrawal would fail the sound node, and so let the wrong one be booked.

**Cost.** Only when nodes differ: each loads up to four states for 16 validators. With several nodes, an epoch with an empty slot takes one more request.

**Test.** `TestOneWrongFieldOfTheFirstNodeChangesNoBooks` and `TestAWrongFieldOfABidChangesNoBooksWhateverBecameOfItsPayload`.
