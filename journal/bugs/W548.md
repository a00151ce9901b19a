# W548: after a migration, the status says that healthy members on v0.2.0 do not answer

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: migration-silences-old-members

**Found by** an outside tester.

**How it showed.** Three members still ran v0.2.0, and every duty landed. `pool status` exited 1 with "These operators do not answer" and "1 of 4 members ready". v0.3.0 shows 4 of 4, and asks for the upgrade.

**Cause.** Since the fix of [X534](X534.md), a migration makes a new hot key. v0.2.0 never learns of it, and refuses the link.

**Fix.** Not tried. The status could call such an operator again with the reader's key, and report its release.

**Cost.** None.

**Test.** Marked as expected to fail: `TestTheStatusOfAMigratedPoolAsksAnOldMemberToUpgrade`, with a stand-in for v0.2.0.
