# S91: running members forget a second import that a takeover drops, and vote under its history

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is [S81](S81.md) with the restore before the takeover. By reading, `c06a5065` had it too. No fix was tried.

**How it showed.** A key was imported again, with a history up to epoch 1039. All members and the store went back to between the two imports. The members started, and waited for the fuller import, as they should.
A takeover then dropped that entry, and they voted in epoch 1004. Nobody lied.

**Cause.** By reading: `mayLackHistory` sees only the present log, so the doppelganger check ends. And `Asker.follow` does not note a takeover that comes after the start, so the members stay cleared.

**Lead.** Have `mayLackHistory` also wait for a watermark with the owner's proof in the member's own dropped entries. A further import, which covers dropped watermarks since [S75](S75.md), would end that wait.
That is a rule of signing, so it goes into `model/pool/imports.pml` first.

**Tests.** `TestRunningMembersKeepAHistoryThatATakeoverDrops` (`internal/lab/virtual`) is marked as expected to fail.
