# M116: beside a lost resharing, an import said "done", and its members went on waiting for one

**Status.** Fixed. The fix of [S91](S91.md) had caused it: the history passes before `d71fdb31`, and fails there. **Found by** the drawn histories, in 2,017,753.

**How it showed.** An imported key was refreshed. Three members of four went back to backups from during its doppelganger check, which lost the new shares and their certificate. A takeover followed.
The members waited for another import, as they should since S91, and so refused to deal. `pool import` succeeded and renewed nothing, and the status asked for new shares. No command brought the key back.

**Cause.** The commands took any later generation in the log to mean that the check was over. Only its certificate says so.
A renewal alone mended that at first. Since [S118](S118.md) it takes a new dealing, which the log refuses for a key with a later generation.

**Fix.** While a key's newest certificate is its import's, the status asks for the import that the members wait for, and `pool import` renews it. `pool resume` then deals the lost generation again.

- In the place of the dealing, the owner gives its *word since the takeover*: a proof by the whole key, on the new import and the takeover's number. It goes by the step `last-word`, and counts only for a key with a later generation.
  The command first passes the gate that the dealing would have had to. The next takeover voids the word, and every other reason to wait still holds. `waiting.pml` has the rule.
- The same mistake was in a second place. Beside such a generation, an import did not cover the histories in the log and in the dropped entries. It now does.

**Cost.** Such an import can fail with "no later start", wait for a logged history, or be held by the gate, as one of a key that was never reshared can.
There is one new statement, `word since takeover`. Members of an earlier build refuse it, and the command then fails. A member that goes back to a backup from before the word needs its fellows' verdicts, or another import.

**Limits.** By reading: once a sharing has 32 watermarks, only a new dealing makes room. A thief of the hot key can bring that about.

**Tests.** `TestAnImportBesideALoggedResharingKeepsTheLoggedHistory` failed first. `TestAnImportedKeySignsAgainFromItsFirstSharesAfterATakeover` runs whole operators in virtual time, and fails if they ignore the word.
`coordinator/sincetakeover_test.go` also has a word that is cut off, one that is repeated after the next takeover, and the gate, which a generation that was logged since the takeover opened at first. `TestSeedsThatOnceEndedStopped` has the history. Nothing was run with real processes.

**Attacked** afterwards, with real processes. Seven runs with a takeover (backups from before or during the check, the store kept or lost, dead witnesses, a doppelganger) all ended with the key signing. With dead witnesses the import took `--risk-slashing`. An eighth, with pending shares and a doppelganger, stayed stuck (M118).

**Attacked** afterwards, with real processes. With real processes, all four members and the store went back to backups from during the check, and a takeover followed. `pool import` and `pool resume` brought the key back (one run). The owner's word was only read, and no way round was seen.
