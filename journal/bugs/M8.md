# M8: One request from a liar locks a committee out until the chain finalises

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Without finality, one member's node named too high a source for an epoch. A liar asked that member to confirm its plan, and fell silent. The committee then signed nothing, and no vouch cured it. Broke P4 and P25 of [the promises](../evidence/promises.md).

**Cause.** `answerWithConfirmations` confirmed to whoever asked, and a confirmation binds.

**Fix.** A member confirms a source that does not bind it yet only once 2f + 1 members, itself among them, have reported that plan (`core/recovery/confirm.go`). It keeps the request meanwhile, and asks the others, each at most once in a slot.
A lowest source from a start does not count as binding, since a vouch can lower that.

If f + 1 honest members are misled alike, the liars can still have them bound. Those 2f + 1 could have signed, and no member can tell that they have not.

**Cost.** A catch-up takes one more round trip for a validator that has not yet signed with the epoch's source. A member that cannot reach 2f others confirms no such plan.

**Tests.** `TestOneRequestForAConfirmationLocksNoCommitteeOut` (`internal/lab/virtual`), and `internal/core/recovery/confirm_test.go`. `recovery.pml` with `BINDING`, beside a vouch, and its two controls.
The simulation's excuse for a lock-out is narrowed to the case above: the first 200 seeds from 7,000,000,000 pass. Mutants: `confirms-to-whoever-asks`, `confirms-on-few-reports`.

**Attacked.** By reading, with nothing found: [the review](../evidence/key-life-third-review.md). Its mutants were run, and are caught.
