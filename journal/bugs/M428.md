# M428: members certified a table that none of them still had

**Status.** Fixed.

**How it shows.** A meeting ends after the root is computed. The tables are then lost, or restored from before their records. The next meeting went by the records, so all four signed, and none would make a leaf again.

**The fix.** A member that has not signed reads its table again before it says that it has one.

**Test.** `TestNobodySignsForATableThatItHasLost`.
