# S48: a vault's note of a takeover let former members sign beside their successors

**Status.** Fixed, by taking out the first half of the fix of [M20](M20.md), with which it came. No release had it.

**How it showed.** The witnesses were away during a takeover, and the members were backed up in its epoch. They went back to images from before it, and a folder from before it moved their validators, under the old witnesses.
They then started from the backups, and signed beside the new members. 5 validators were slashed in virtual time. Nobody lied.

**Cause.** The note said that no image had handed over, or would without hearing of the takeover. But witnesses that have missed a takeover cannot show it ([S31](S31.md)).

**Fix.** The note is gone. An image with no plan from after the takeover's epoch is in doubt, as before.

**Cost.** Restarts in a takeover's epoch wait for `pool refresh` again: M20.

**Limits.** By reading, an image from a later epoch signs in that history, with the note or without. That is outside rule 2's assumption.

**Tests.** `TestImagesFromATakeoversEpochSignNothingBesideTheSuccessorsOnAnotherBranch` failed with the note.

**Attacked**, by reading only, and only on the vault's side: what it keeps of a takeover can only add doubt.
