# S546: a copy of the old log with only another last entry never found the opening

**Status.** Fixed.

Case: seed 1645 of the drawn upgrades

**Found by** the drawn upgrades.

**How it showed.** Three members of a dropped move had followed one takeover, and the opening followed another after the same entry. They never read the opening, although all nodes and operators ran. Both committees voted.

**Cause.** To tell a fork from a shorter copy, `FetchOldLog` asked for what follows our last entry but one. It took any such entry for our own.

**Fix.** It compares that entry with ours.

**Cost.** None.

**Test.** `TestACopyWithOnlyAnotherLastEntryFindsTheOpening`.
