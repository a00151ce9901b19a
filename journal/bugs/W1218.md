# W1218: `pool exit --all` ended the target of a stopped source

**Status.** Fixed. Found by a tester. Case: exit-of-all-ends-a-stopped-source.

**How it showed.** The fork exited the stopped source with its stake.

**Cause.** The fix of [L1210](L1210.md) took it that an exit of all leaves no source.

**Fix.** It is checked like any other.

**Test.** `TestAnExitOfAllLeavesNoStoppedSourceWithoutItsTarget`.
