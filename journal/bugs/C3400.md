# C3400: a leaver handed a leanXMSS key over alone, and one dead member then stopped it

**Status.** Fixed. Case: leaver-hands-over-alone.

**Found by** an outside tester (a model).

**How it showed.** A member that stays died during a move. The newcomer awaited its coin key, so the other two waited. The leaver handed over, and stopped. 33 of 33 attestations were missed.

**Cause.** A leaver has no new coin keys, and took masks and table for a whole proof. The others went on waiting, though their committee could no longer sign.

**Fix.** By [one rule for waiting](../decisions/handovers-that-end.md): a leaver only follows, and the wait ends once the former committee cannot sign.

**Cost.** A leaver hands over a tick after the others. A move beside a dead member that stays ends only once that member is back, or is replaced too. The key signs meanwhile.

**Test.** `TestAHandoverEndsBesideOneFault`, `TestDrawnHandoversEnd`, and the controls `leaverLeads` and `leaverIsNotMissed` in `model/waiting`.
