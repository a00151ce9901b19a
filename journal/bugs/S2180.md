# S2180: the migration did not ask about an import that awaited its check

**Status.** Fixed. No release has the question. Found by an outside tester. Case: retirement/unchecked-import-is-never-asked-about.

**How it showed.** The disks are from between an import and its doppelganger check, which is just when the manual has operators take a backup. The key is stopped later. `pool migrate` succeeded with no `--stopped`.

**Cause.** The question of [S1892](S1892.md) went by the keys that the command watches, and it leaves out those that the members will check themselves. That check cannot see a next client that rests.

**What held.** If the key had voted since the disks were copied, the members found those votes in the epochs that they had missed, and did not sign.

**Fix.** The command asks if any imported key has neither left nor a doubt that halts it.

**Test.** `TestTheGuardianIsAskedAboutAnImportThatAwaitsItsCheck`.
