# M3600: `--can-stop` saw only the committees that attest today

**Status.** Fixed.

**Found by** an outside tester (a model). Cases: can-stop-ignores-a-coming-activation, can-stop-ignores-a-move-to-us, can-stop-forgets-an-exited-sync-member and can-stop-drops-reservations-in-a-blip.

**How it showed.** Two of four heard yes before an activation, during a move to them, or during a cut of ten seconds. One heard yes beside a dead member of an exited validator that still had a sync seat. No duty landed once they had stopped.

**Cause.** The advice looked at the shares in service, and excused a validator that had no attestation within two epochs, had exited, or seemed to have stopped anyway.

**Fix.** `Snapshot.signers` lists each committee of ours that may sign, and nothing excuses one of them: see [the decision](../decisions/who-is-needed.md). `beacon.SyncSeats` tells both statuses which exited validators still have a seat.

**Cost.** A member of a stopped committee hears no until that recovers. A key with no deposit yet needs its members too, unless the pool has given it up. While validators have exited and are not withdrawn, each review asks the node twice more.

**Tests.** `TestWhoeverIsToldThatItMayStopCostsNoDuty`, `TestAStopWeighsEachCommitteeThatMaySign`, `TestAnExitEndsNoSyncSeat`.
