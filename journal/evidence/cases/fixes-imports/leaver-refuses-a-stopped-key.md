# An operator that left a pool before it stopped a key refuses that key for the next pool
Kind: broken promise; the fix P589 is incomplete
Takes: plain use. An imported key moves away from an operator, who then runs `splitkey serve --stop`. The pool later stops the key, and another pool imports it with that operator as a member
Breaks: P54; `pool stop` says "another pool can import those keys"
Seen: 2 of 2 runs at bf0c306b; control 0 of 2

The second pool pays for the claim and fails: "a member does not take part: bring it back, or replace it", and dave says "we serve this key as another validator". He has erased his share, and serves neither the key nor its pool. The repeat pays for one more transaction, and fails in the same way. Meanwhile the validator is offline.
In the control dave still serves the first pool. The import then succeeds, and the key attests.

Cause, by reading: `checkMayGoTo` (internal/keys/sharedb/nextpool.go) needs the stop's certificate. An operator that no longer reads the first pool's log never stores that, so its newest certificate stays the move's.

Fix to try: let a record with no share make way once its pool is no longer served, with the move's watermark as history. An operator that never had the key knows no more than that. At least say what to do: serve the first pool again, or choose a committee without this member. Neither was tried.
