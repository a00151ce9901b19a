# W11: `status --can-stop` says yes during a passing halt, and a reload accepts a spare whose clock then stops all signing

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** `status --can-stop` says yes during a passing halt, and a reload accepts a spare whose clock then stops all signing. Breaks P33, P57 of [the promises](../evidence/promises.md).

**Cause.** `adviseOnStop` takes any halt for lasting; `tryNode` takes one reading.

**Fix.** A stop is free only under a halt that needs a person: an unknown fork, or no chain spec. Under any other, and behind a fence, it is judged as if the operator signed. In the slot of a start the answer is no.
A reload reads a node that shows another second than ours for a second more, and holds it to the rule of the veto.

**Cost.** Such a reload takes a second longer, and refuses a clock that is within 20 ms of a veto. `--can-stop` can say no to a halted operator whose cure is a restart; a note says so.

**Tests.** `TestAnOperatorThatIsStartingKnowsThatItCannotStop`, `TestAReloadRefusesASpareWhoseClockWouldHaveAVeto`, `TestAReloadJudgesASparesClockAtEveryPhaseOfASecond` (`internal/lab/virtual`), `TestOnlyALastingHaltMakesAStopFree` (`internal/node/monitor`).

**Attacked.** The fix took a failing store for a lasting halt. But that ends by itself with the next write that works, so `--can-stop` said yes to an operator that a validator would need a slot later.
It is now judged as any passing halt. That row of `TestOnlyALastingHaltMakesAStopFree` now expects a no, and failed first. Nothing was found in the reload's reading of a clock, which was only read.

**Attacked again.** By reading only, and nothing found. After a failure the store's next commit writes a fresh file, so that halt does pass by itself. The change can only turn a yes into a no.
