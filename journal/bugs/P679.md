# P679: a new key that the migration caught unfinished could not be dropped

**Status.** Fixed.

Case: accepted-new-key-stays

**Found by.** An outside tester.

**How it showed.** `pool discard` gave up nothing, and every `pool create` exited 1.

**Cause.** Such a key can get no certificate any more, yet all of its members hold shares, which `MayGiveUp` took for health.

**Fix.** `pool create` passes it over, the status asks for `pool discard`, and that gives it up. So it does a halted key that the folder has dealt and never funded.

**Cost.** None.

**Test.** `TestANewKeyThatTheMigrationCaughtUnfinishedIsGivenUp`.
