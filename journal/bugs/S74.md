# S74: a witness that knew of its loss counted as heard, if the command had just given it an entry

**Status.** Fixed. It was a way round the fix of [S39](S39.md), and no release had that.

**How it showed.** Three witnesses of four had lost an import, and could see that. They were away during the takeover, or during a later entry.
The next `pool import` brought them up to date, and gave the key a second committee with no warning. Nobody lied.

**Cause.** After an offer, the command keeps only the head and the notices of an operator's standing. The word of its loss went with the rest.
And a witness has that word only once it has followed the takeover.

**Fix.** The command asks each operator for its standing afresh, just before it asks for the dropped entries. The rule is as `unseen.pml` has it.

**Cost.** One more round trip each time that the dropped entries are read, in a pool that has had a takeover.

**Tests.** `TestAWitnessThatIsBroughtUpToDateStillTellsOfItsLoss`. Both of its cases failed first. It shows the two committees, and runs no chain.

**Attacked**, by reading only. An operator that now refuses its standing, as a [full log](S72.md) does, counts as unheard, which is the safe side.
A second reader looked for the same mistake elsewhere, and showed it at the notes by running ([L54](L54.md)).
