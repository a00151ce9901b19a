# S28: the log forks if over f + 1 witnesses lose an entry, and a key can then be imported twice

**Status.** Open. It is what lies beyond the bound of the fix of [S7](S7.md). By reading, c99aaf23 had this too: a witness that had lost its log voted there at once.

**How it showed.** Three witnesses of four decided an import while the fourth was down. All three then lost their `pools/` folders, the key's members were out of reach, and the pool's store was from a backup.
All four witnesses answered, and `pool import` gave the key a second committee. Nobody lied.

**Cause.** A witness catches up from 2f + 1 other witnesses, and none of them had the entry any more.
By the model, a liar and two lost votes do the same, and so do two lost votes and a wrong `pool gone`.

**Fix.** None. No witness and no operator in reach has the entry, so they see just what they would if it had never been decided.
A lead: a witness that starts with no log at all knows that it has lost something, and could wait for the guardian's word. That does nothing for an old copy of the log.

**Cost.** None so far.

**Tests.** `TestThreeWitnessesThatHaveLostAnImportLetNoSecondCommitteeIn` (`internal/pool/coordinator`), which is marked as expected to fail. It shows the two committees, and runs no chain.
