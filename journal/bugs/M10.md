# M10: One stale `Date` header counts as a start

**Status.** Fixed. Found at `c99aaf23`.

**How it showed.** Two members' nodes were busy for 2.4 s as an epoch began, and answered with the `Date` header from before. Both members took the next header for a jump, and the committee lost the epoch. Broke P4 and P17 of [the promises](../evidence/promises.md).

**Cause.** `nodeClock.hasJumped` compared each reading with the last one, also if that one was stale.

**Fix.** `core/recovery/stale.go`. A leap is no start if it ends at most 10 s of readings that lay behind the time that the node itself had shown, comes back to that time, and agrees with our wall clock.
The slot's check for a snapshot is then made again at the node's next second. So a snapshot of over a second is still noticed before the slot begins, whatever stale header came before it.
A stale header can also give its node a veto. The node is then asked again every 190 ms for two seconds, and no longer only in the next slot.

To forgive every reading that is as we expected would be wrong. If our clock is a minute ahead, a snapshot of a minute brings the node just there.

One case looks like a stale header, and is no longer noticed: the node's clock is set back, and within 10 s of readings a snapshot of that very age is resumed with all our clocks standing still.
Either before or after that, no clock is right, so it lies outside [what is assumed](../../docs/safety.md).

**Cost.** A slot with a stale header begins up to a second after the node has returned. A snapshot of under some two seconds that follows a stale header in mid-slot is noticed at the next slot, like any other, and no longer at once.

**Tests.** `TestOneStaleDateHeaderCostsNoEpoch` (`internal/lab/virtual`), and `internal/core/recovery/stale_test.go`. `TestAStepInAnEpochsLastSlotIsNoticedInThatEpoch` is unchanged.
`snapshot.pml` with `STALE`, and its two controls. Mutants: `stale-header-hides-a-snapshot`, `any-return-is-no-start`.

**Attacked.** By 30,000 random runs of stale headers and snapshots, before and after the fix. That found [S43](S43.md), which is fixed. "Whatever stale header came before it" held in every run. Headers that are stale after it can still hide a snapshot.
