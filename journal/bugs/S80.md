# S80: members that had an imported key, and had lost its entry, answered for the note of that import

**Status.** Fixed. It was a way round the fix of [S28](S28.md), and needs its fault: over f + 1 witnesses lose an entry.

**How it showed.** Three witnesses and the store went back to before an import. The key's members had lost their `pools/` folders too, and kept their vaults.
The folder had its note, and every operator answered. `pool import` gave the key a second committee.

**Cause.** A member that answered with our log counted as saying that the import had come to nothing, whatever it held.

**Fix.** A noted member counts only if it also says that it has no certificate of the key.

**Cost.** One more question to those members.

**Tests.** `TestMembersThatHoldAnImportAndHaveLostItsEntryDoNotAnswerForIt`, which failed first. It shows the two committees, and runs no chain.

**Attacked**, by reading only. A member that does not answer the survey counts against the import. `--risk-slashing` still ends a refusal.
By running: three members had only pending shares and had lost their logs, and the fourth was away with the certificate. The second import went through, and the three dropped their shares, so the first list cannot sign.
