# A refused import is booked as the pool's, once its owner has taken it back
Kind: incomplete fix, W778
Takes: an import that is found live elsewhere, then `pool stop` as the status advises, with no report or `pool serve` between them
Breaks: docs/accounts.md ("One that the members have found live elsewhere does not count")
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 has it too (1 of 1)

The pool never signed for the key. `pool status` and `pool stop` both saw the refusal, in the same folder. The later report had no gap, and divided the key's -27,264 gwei among the four operators.

W778 names this cost only for a second import, and the documents name it for neither.

Cause: `Key.Tenures` (internal/pool/survey/tenures.go) looks for a refusal only if the last generation that has begun is the import. After a stop, the import's tenure is neither `Refused` nor `Guessed`.

Fix to try: let `pool stop` and a second `pool import` save the refusal that they see.
