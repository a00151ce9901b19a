# L10: a stale draft of `pool discard` gives up a key that has its deposit

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** While the draft was with the guardian, a member came back, and `pool resume` finished the key. `pool apply` then gave it up, and the pool could neither see nor exit it.

**Cause.** Finishing a new key takes no entry, so the draft never went stale.

**Fix.** `pool apply` asks the members again, and refuses unless `pool discard` would still choose each key. If a funded key is given up all the same, commands still count it: see [T4](T4.md).

**Cost.** Such a file can be applied only while enough of those members answer, as for its draft.

**Tests.** `TestADraftOfDiscardGivesUpNoKeyThatHasGotItsDeposit`, `TestAStaleDraftOfDiscardIsRefused`.

**Attacked.** By reading only. A key that is finished between the survey of `pool apply` and its entry is still given up. Commands then count it by [T4](T4.md). Nothing else was found.
