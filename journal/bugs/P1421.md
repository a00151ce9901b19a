# P1421: one stopped source kept `pool exit --all` from exiting any validator

**Status.** Fixed. Found by a developer, by reading. No release has it.

**How it showed.** A stopped key was registered as a source for Izar. The command sent no exit, not even of validators that had nothing to do with it.

**Cause.** The check of [W1218](W1218.md) could only refuse the whole list.

**Fix.** It names the targets that are needed. `pool exit --all` and `pool apply` send all other exits, and then fail. A list that a person has typed is still refused whole.

**Cost.** None.

**Test.** `TestOnlyTheTargetOfAStoppedSourceIsKeptFromAnExitOfAll`.
