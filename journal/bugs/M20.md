# M20: A committee that restarts can wait for its clearing with no member down

**Status.** Open. It came with the fix of [S1](S1.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** [The fifth check](../evidence/fifth-check.md) restarted a committee after a takeover. All four members then ran, the chain finalised, and the validator signed nothing until a person ran `pool refresh`.
In virtual time, two of four restarts with intact disks in the takeover's epoch are enough. Two restarts while over f witnesses are down do the same, until the witnesses return.
Breaks P4, P9, P15, P16 and P50 of [the promises](../evidence/promises.md).

**Cause.** A takeover may have dropped a watermark, so it puts every earlier share in doubt. Only 2f + 1 other members that plan end a doubt, or stand in for the witnesses, and two uncleared members of four leave only two.

**Lead.** Without the rule, old disks get validators slashed, which is worse. Where all members restart and the witnesses are down, [no rule can do better](../../model/clearing/README.md#what-no-rule-can-close).
That argument does not cover these two cases, in which every member answers and two have never stopped. No rule for them has been searched.

**Tests.** Marked as expected to fail: `TestTwoRestartsAfterATakeoverNeedNoPerson` and `TestTwoRestartsStopNoCommitteeWhileTheWitnessesAreDown` (`internal/lab/virtual`).
