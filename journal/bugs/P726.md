# P726: `splitkey-pool` refused every command with an argument "pool"

**Status.** Fixed. Found by an outside tester. Case: folder-named-pool-is-refused.

**How it showed.** `splitkey-pool log --dir pool` exited 64.

**Cause.** The program added the word `pool` only if no argument at all equalled it.

**Fix.** It asks the command tree whether the first word is that command.

**Cost.** None.

**Test.** `TestTheWordPoolIsAddedOnlyWhereItIsMissing`.
