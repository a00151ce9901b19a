# W39: An operator whose outgoing frames are all dropped says "ready"

**Status.** Fixed.

**How it showed.** Under `isolate` with `direction: out`, its links stayed up, it followed every duty and counted each as signed. For 17 slots it had no concern, while its peers called it absent. Breaks P55 of [the promises](../evidence/promises.md).

**Cause.** Every sign of a working link was something that arrives.

**Fix.** Every 4 s, or each `deadline`, an operator asks each linked peer that was absent in its last attestation for its profile, and says how often it has asked in a row. The third ask shows that two answers were lost.
An operator that hears that from more than f members of a committee has the problem `unheard`. It ends with the first answer that arrives.

**Cost.** The profile has the optional field `asks`. An absent peer costs one short frame each way every 4 s. Earlier builds ignore the field, and ask nobody.

**Tests.** The rows `nothing gets out` and `nothing got out for a while` of `TestEachFaultShowsInEachView` (`internal/lab/virtual`), and two of the table in `internal/node/monitor`.

**Attacked.** By running: an ask that came late left the problem standing ([W49](W49.md)). By reading: an operator that has stalled for three asks has the problem until its answers have made one round trip.
