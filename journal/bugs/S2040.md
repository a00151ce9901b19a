# S2040: a clock that was ahead gave a signing limit that the next start's view did not show

**Status.** Fixed.

**Found by** a model of another rule, in which a member handed over in an epoch that only its wall clock had reached.

**How it showed.** In virtual time, with whole operators. The clocks were 1.9 s ahead, which is too little for a veto. Four former members handed over 1.88 s before the epoch in which that was due. They were restored 0.7 s later, with right clocks, and cut off from the new members. Both committees then voted for all four validators, in every epoch.
It takes a switch that is final early: its block was the first of its epoch, so it was final two epochs later, and not three.

**Cause.** A start's view shows the switches up to the epoch after the start epoch, since no earlier image can have promised a later limit. That holds for an epoch that has begun by the slot-begin rule. But the judge of a handover took the epoch from the wall clock, and checked it against attestation data that it had itself asked for that very slot.

**Fix.** The operator asks its node for the source only once the nodes' clocks have confirmed the epoch.

| Other option | Why not |
|---|---|
| `recovery` refuses every limit beyond the next epoch | It is the better owner. But the seeded simulation and several tests try higher limits on purpose, and the judge is the only caller that chooses one |
| A view reaches an epoch further | Every start would fail its check an epoch sooner before each handover |

**Cost.** No duty. A handover begins as much later as our clock is ahead.

**Tests.** `TestAClockThatIsAheadGivesNoLimitThatAStartCanMiss` failed with double votes, the mutant `limit-by-our-clock-alone`, and the control `limitByWallClock` in `model/startcheck`.
