# J2: `devnet run` said "the promises held" when 41% of the possible duties landed

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With `scenarios/brief/pause-without-finality.yaml`, 165 of 405 possible duties landed, and the last line was "Verdict: the promises held." Breaks P62 of [the promises](../evidence/promises.md).

**Cause.** The verdict went by the audit's findings alone. The audit judges only eligible duties, which leave out every recovery and reshuffle.

**Fix.** If under 99% of the possible duties landed, the last line and the heading of `report.html` say that the promise of 99% was missed.
The exit code and the `verdict` of `report.json` follow the scenario format, and are as before.

**Cost.** None. A script that wants the brief's count must still compare `landed_possible` with `possible` itself.

**Tests.** `TestNoVerdictSaysThatThePromisesHeldUnder99PercentOfThePossibleDuties` (`internal/lab/report`).
