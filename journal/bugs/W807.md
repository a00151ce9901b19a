# W807: the status ignored a resharing's dead newcomers

**Status.** Fixed. Found by an outside tester. Case: status-ignores-dead-new-members.

**How it showed.** With two of four new members dead, it said "All is well".

**Cause.** Only the generation that has begun was judged.

**Fix.** The warning `newcomer_fails` names each new member that is silent or halted.

**Cost.** None.

**Test.** `TestTheSilentNewcomersOfAResharingAreNamed`.
