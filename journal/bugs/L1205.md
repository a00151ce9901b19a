# L1205: before Izar, stake was consolidated into a lost key

**Status.** Fixed. Found by a tester. Case: consolidates-into-a-lost-key-before-izar.

**How it showed.** `pool izar check` called a registered key lost, and `pool request consolidate` still wrote a request into it. After the fork, 64 ETH lay under that key.

**Cause.** The fix of [L800](L800.md) asked only whether the target could sign that day.

**Fix.** It also asks where the target's registration leads. The guard against a renewal with its keys swapped now holds before the fork too.

**Test.** `TestBeforeIzarNoStakeMovesTowardsARegisteredKeyThatCannotSign`.
