# M3601: `--can-stop` said yes to the only carrier of a detour

**Status.** Fixed.

**Found by** an outside tester (a model). Case: can-stop-forgets-its-detours.

**How it showed.** A member had lost its routes to two of three fellows. The third heard yes and stopped, and 0 of 32 attestations landed.

**Cause.** The advice knew the guests of a forwarder, and took a detour for a link.

**Fix.** The end of a detour knows its carriers. It tells the last one that stays, in its answer to a claim and in its profile. It counts on no carrier that has asked before, so two that ask at once cannot both leave.

**Cost.** Two optional fields on the links. An end that runs v0.4.0 tells nobody. A seated liar can say that it needs each fellow. The answer names it, and `pool replace` ends that.

**Tests.** `TestTheOnlyCarrierOfADetourMayNotStop`, `TestADetourNeedsItsLastCarrierThatStays`, and seed 2 of `TestWhoeverIsToldThatItMayStopCostsNoDuty`, which failed with the profile alone.
