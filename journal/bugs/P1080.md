# P1080: every repeat of an import failed if one member was restored during it

**Status.** Fixed.

Case: restored-member-strands-an-import

**Found by.** An outside tester, on real processes.

**How it showed.** The key attested on three shares, and all four members answered. Each repeat failed, and said to bring the silent members back.

**Cause.** An import waited for every member's share, but a repeat deals again only if too few are left.

**Fix.** Once the doppelganger check has passed, a repeat with the guardian refreshes such a key. Until then it fails, and says that. A second import was rejected: one liar could then stop a signing key for a new check, as in [M573](M573.md).

**Cost.** That refresh's gas and time.

**Test.** `TestARepeatedImportGivesARestoredMemberAShare`.
