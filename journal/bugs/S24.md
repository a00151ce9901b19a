# S24: a key is imported twice past witnesses that only a dropped entry names

**Status.** Open in part. It is what remains of [S9](S9.md), and c99aaf23 refused neither case.

**How it showed.** The pool named new witnesses, and those decided an import. The pool lost its store, and took the log over while all who knew were away. The first witnesses came back, and showed whom they had named.
The key was imported to a second committee all the same, if the takeover had also dropped the admission of those witnesses, or if the guardian had been replaced since. Nobody lied.

**Cause.** The gate's third rule took an operator that the log does not know for one that the guardian has retired.
And it passes over the witnesses that an entry of a replaced guardian names, since a thief of that guardian's keys could name any number.

**Fix.** Only a retirement gives a witness up. That ends the first case.

**What is left.** The second case. No fix was tried: counting those witnesses would let such a thief stop all imports for good.
A lead: count them, and let the present guardian say once that a dropped entry is not its own.

**Cost.** After a takeover that drops both the admission and the naming of witnesses, no key is imported until enough of those are admitted again, and answer or are retired. That holds for a thief's witnesses too.

**Tests.** `TestNoKeyIsImportedWhileWitnessesWhoseAdmissionWasDroppedAreUnheard`, and a mutant. `TestANewGuardianImportsNoKeyWhileDroppedWitnessesAreUnheard` shows what is left, and is marked as expected to fail.

**Attacked.** One more way is open, which `TestOperatorsWithTheIDsOfDroppedWitnessesDoNotAnswerForThem` shows, marked as expected to fail. The gate knows a dropped entry's witnesses by their ids alone.
After the first case's takeover, three other operators with the same ids were admitted. Their answers counted for the true witnesses, and the key got a second committee.
An id is derived from the identity key unless `init --id` names it, so it takes ids that were chosen by hand. By reading, c99aaf23 did not refuse that import either.
A lead: hold each answer, and each retirement, against the identity that the dropped admission names.
