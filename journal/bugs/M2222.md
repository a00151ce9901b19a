# M2222: a crash of the worker ends the reservation of its absence

**Status.** Fixed.

**Found by.** A [tester](../evidence/proofs-and-forks-test.md).

**How it showed.** A member heard yes from `status --can-stop`, and might stop within 15 minutes. Its worker crashed, and the keeper started another. Fourteen slots later a second member of four heard yes too.

**Cause.** The reservation lived in the worker's memory, and a fellow takes a new link for the return from that absence.

**Fix.** Its end lies in `run/reservation` before the yes is given. A worker takes it over before it has any link. SIGTERM, `splitkey restart` and `--cancel-stop` remove the file.
We had meant to let the keeper hold it. But the keeper's page changes only with its protocol, an old keeper outlives an upgrade, and a crash of the whole machine would still have lost it.

**Cost.** An fsync for each yes. Whoever stops an operator by SIGKILL or by cutting its power keeps the reservation to its end. On a full disk the yes stands, since the stop may be meant to mend that disk, and a note says that a crash would end it.

**Tests.** `TestAReservationOutlastsACrashOfTheWorker`, `TestWhatTheNextWorkerFindsOfAReservation` and `TestAReservationThatCannotBeSavedHoldsAndSaysSo`.
