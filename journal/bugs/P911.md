# P911: a delegated key's creation cannot finish while a member that died before the dealing is gone

**Status.** Open.

**Found by.** A reader of the documents.

**How it showed.** A member dies between the mandate of a job and its dealing. Each repeat tries the same members, and fails.

**Cause.** The log lets a delegated key order a validator id only once, and withdraw nothing.

**Fix.** Not tried: a second order takes a new version of the fold. The guardian's `pool bar` withdraws the order, and the repeat then chooses others.

**Cost.** None yet.

**Test.** `TestARepeatedJobExchangesAMemberThatHasDied`, which is expected to fail.
