# J10: The verdicts' judge fails a true "can sign"

**Status.** Fixed.

**How it showed.** In seed 109 of [the drawn verdicts](../evidence/drawn-verdicts.md), two nodes of four were 30 s late, so only some slots' votes landed. One validator drew the others for three epochs.
The pool said that it could sign, with the cause `votes_missed`, and every member warned of `duty_missed`.

**Cause.** The judge took three misses in a row for proof that a validator cannot sign.

**Fix.** "Can sign" passes only while some nodes get their blocks late, and only if the same members have landed another validator's vote in each of those epochs, the pool names this one's missed votes, and it does not say that all is well. The members are judged as before.

**Tests.** `go test ./internal/lab/virtual -run DrawnVerdicts -verdict-seed 109 -verdicts 1`.
