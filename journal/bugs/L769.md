# L769: a stop of under an epoch lost an epoch

**Status.** Fixed. Found by an outside tester. Case: short-stop-leaves-a-gap.

**How it showed.** 3 of 8 stops in an epoch's slot 3 left a gap.

**Cause.** Drafts came by a timer that ignored the epochs' edges.

**Fix.** In an epoch's first quarter, the service drafts in every slot.

**Cost.** It asks its node for the head in every slot, not every second one, and reads its drafts some seven times more in an epoch.

**Test.** `TestServeLosesNoEpochThatItCouldDraft`.
