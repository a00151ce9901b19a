# C3404: a restart stopped a key whose move waited for its leanXMSS key

**Status.** Fixed.

**Found by** `TestDrawnHandoversEnd`, in 4 of its first 16 moves of such a key, with the first form of [one rule for waiting](../decisions/handovers-that-end.md) in place.

**How it showed.** One member that stays was dead, so the move waited. Another restarted, and never signed again. Nobody had handed over, and no vote landed.

**Cause.** Beside an overdue switch, a start with no proof never passes the start check ([M185](M185.md)). The first form ended the wait only after somebody's handover.

**Fix.** A member that has failed its start check for three slots waits no longer. Its handover then ends the others' wait, if they are too few.

**Cost.** A member that reboots during such a wait hands over alone. It could not have signed for the former committee anyway.

**Test.** `TestAHandoverEndsBesideOneFault`, and the control `restartedWaits` in `model/waiting`.
