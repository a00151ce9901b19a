# M85: one liar brings back the note of a takeover that was never finished, and no key moves

**Status.** Fixed. It came with the fix of [S31](S31.md), and no release had it.

**How it showed.** The guardian replaced one takeover by another, and cancelled that. Two witnesses of the first left. A liar showed the first, and the folder noted it.
Nothing then gave seats. The error said to remove the note, and the next command wrote it again.

**Cause.** Only a cancellation kept a shown takeover out, and one that no longer waits cannot be cancelled.

**Fix.** The error says to add `.unfinished` to the note's name. Such a takeover is noted again only if an operator's log proves that it was finished.

**Cost.** None. Until a person has done so, the liar still holds the gate shut: an honest operator that had missed the end of a finished takeover could show the same mandate.

**Tests.** `TestALiarCannotBringBackANoteThatWasSetAside`.
