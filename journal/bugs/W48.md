# W48: a guardian that is offline is not told of `--risk-slashing`

**Status.** Fixed. No release had it.

**How it showed.** By reading. A draft that had passed [the gate](../decisions/takeover-gate.md#unseen-entries) only by that flag looked like any other in `pool sign`.

**Cause.** Neither the mandate nor its file had the flag.

**Fix.** The draft lists the keys that needed it, and `pool sign` shows them before it asks. That is the drafter's word: whoever can alter a draft can also leave the gate out.

**Cost.** One optional field.

**Tests.** `TestADraftSaysWhichTakeoversItFollowsAndWhichKeysItRisks`, `TestAnOfflineGuardianRemembersItsTakeoversAndSeesRiskedKeys`.

**Attacked.** Its tests fail with the list taken out of the draft, and out of `pool sign`. None failed with it taken out of the draft's file, so `TestADraftsFileHasTheTakeoversAndTheRiskedKeys` is new.
