# P1080: every repeat of an import failed if one member was restored during it

**Status.** Fixed.

Case: restored-member-strands-an-import

**Found by.** An outside tester, on real processes.

**How it showed.** The key attested on three shares, and all four members answered. Each repeat failed, and said to bring the silent members back.

**Cause.** An import waited for every member's share, but a repeat deals again only if too few are left.

**Fix.** An import no longer waits for a member that answers and holds no share, as long as 2f + 1 hold theirs. It names that member, and `pool refresh`. To deal again was rejected: one liar could then stop a signing key for a new check, as in [M573](M573.md).

**Cost.** None.

**Test.** `TestAnImportEndsAlthoughAMemberIsRestoredAfterItsDealing`.
