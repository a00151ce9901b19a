# M2222: a crash of the worker ends the reservation of its absence

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). No fix was attempted, for want of time.

**Found by.** A [tester](../evidence/proofs-and-forks-test.md).

**How it shows.** A member hears yes from `status --can-stop`, and may stop within 15 minutes. Its worker crashes, and the keeper starts another. Fourteen slots later a second member of four hears yes too. If both stop, their validators miss duties. Nothing slashable is signed.

**Cause.** The reservation lives in the worker's memory, and a fellow takes a new link for the return from that absence.

**Left to try.** Let the keeper hold the reservation's end for the next worker. An ordinary stop or `splitkey restart` must still clear it.

**Test.** Expected to fail: `TestAReservationOutlastsACrashOfTheWorker`.
