# S24: a key is imported twice past witnesses that only a dropped entry names

**Status.** Fixed. It was what remained of [S9](S9.md), and c99aaf23 refused none of its cases.

**How it showed.** The pool named new witnesses, and those decided an import. The pool lost its store, and took the log over while all who knew were away. The first witnesses came back, and showed whom they had named.
The key was imported to a second committee all the same, if the takeover had also dropped the admission of those witnesses, or if the guardian had been replaced since. Nobody lied.

**Cause.** The gate's third rule took an operator that the log does not know for one that the guardian has retired.
And it passes over the witnesses that an entry of a replaced guardian names, since a thief of that guardian's keys could name any number.
And it knew witnesses by their ids alone, so that other operators with those ids answered for them.

**Fix.** Each list of witnesses that a dropped entry names must be heard, whichever guardian has ordered it: see [the gate](../decisions/takeover-gate.md#unseen-entries). An answer counts only from the identity that the entry's own branch has for that id.

**Cost.** A thief of a replaced guardian's keys, with 2f + 1 former witnesses, can make up such a list. Each import then takes `--risk-slashing`.

**Tests.** `TestNoKeyIsImportedWhileWitnessesWhoseAdmissionWasDroppedAreUnheard`, `TestANewGuardianImportsNoKeyWhileDroppedWitnessesAreUnheard`, `TestOperatorsWithTheIDsOfDroppedWitnessesDoNotAnswerForThem`, a mutant, and `unseen.pml`.

**Attacked.** By running: a second takeover from an old folder hid the witnesses of a first ([S31](S31.md)). By reading, nothing was found in how dropped entries name witnesses.
