# L60: after two takeovers, a thief of the hot key could finish a stop that the first had dropped, and the shares were erased

**Status.** Fixed. It was what the fix of [L55](L55.md) had left.

**Found by** the developer of L55, by reading. [A reviewer](../evidence/key-life-seventh-review.md) showed it with a test.

**How it showed.** A stop was logged, and its command died. A takeover dropped it, and the key stayed in service, so its owner may have destroyed the keystore. A second takeover kept the stop.
A thief logged a new watermark, collected the handovers, and the members erased their shares. No operator had lost a file.

**Cause.** The owner's proof is in the stop's mandate, and was good for as long as a log had that. Only the command asked for the keystore again.

**Fix.** Rule 15 of the key manager. No member, cleared or not, hands over for a stop unless its log has the owner's proof for the present chain of mandates, which each takeover begins anew.
`pool stop` orders such a stop again, once it has [the evidence](S114.md). The log has always taken a second stop of a stopped key, so no format changes.
`OLD_PROOF_COUNTS` of `unfinished.pml` finds the bug.

**Tried first.** Asking that the members be cleared. That refused the owner's own `pool stop` too, and did nothing once they were.

**Cost.** A stop that any takeover finds with no certificate takes `pool stop` again, with the keystore and the guardian. So does one that `pool apply --dropped` brings back without a certificate.

**Limits.** A member of an earlier release does not have the rule, and a takeover by v0.1.0 begins no new chain.

**Tests.** `TestAThiefFinishesNoStopThatASecondTakeoverKeeps`, which failed first, and `TestARefusedStopOrdersNothingForAThiefToFinish`.

**Attacked** afterwards, with real processes. In the runs of [S114](S114.md) a logged stop was finished only by `pool stop`, also with an offline guardian. L55's case with two takeovers left all four shares in place. The members' own refusal was only read, since every command refuses first.
