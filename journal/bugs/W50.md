# W50: `pool replace` says that an operator has no seat left, although a takeover may have dropped its seats

**Status.** Fixed.

**How it showed.** In [the sixth check](../evidence/sixth-check.md), four keys went to the four witnesses. The pool's folder went back to before that, cut off from them, and the guardian took over.
`pool replace` then said of each that it "has no seat left", and exited 0, while those four signed for every key. An operator that is told so may destroy its shares.
Once they were in reach, `pool apply --dropped` failed, since they were retired. It said to admit them again. Breaks P61 of [the promises](../evidence/promises.md).

**Cause.** The command counts the seats of the log. [The gate](../decisions/takeover-gate.md#unseen-entries) knows that entries may be unseen, but is asked only about keys that move.

**Fix.** While entries may be unseen, the command says that the operator may still have seats, and must keep its vault. The retirement stays possible, for witnesses that are lost.

**Cost.** None.

**Tests.** `TestReplacingAnUnheardWitnessSaysThatItMayStillHaveSeats` (`internal/pool/coordinator`).

**Attacked.** Its test fails with the fix taken out. By running, a log that lacked a noted takeover got no warning: see [W71](W71.md).
