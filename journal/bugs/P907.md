# P907: `pool create` could not finish while a member that had died before the dealing was gone

**Status.** Fixed.

**Found by.** A reader of the documents.

**How it showed.** Each repeat tried the same members.

**Cause.** An open creation was checked only for bars.

**Fix.** With the guardian, or with `--draft`, a repeat orders another member in the place of a silent one, and prints that. A named member stays. [P911](P911.md) has what is left.

**Cost.** One more mandate.

**Test.** `TestARepeatedCreateExchangesAMemberThatHasDied`.
