# C3409: with damage in each member's table, none was mended

**Status.** Fixed. Case: four-damaged-tables-are-never-mended.

**Found by** an outside tester (a model).

**How it showed.** One bit was flipped in each table, each in another leaf. None was mended, and both statuses said that the key could not sign.

**Cause.** A member took only a whole table from one other.

**Fix.** It first fetches just the entries that fail their checksums, from all three, by the step that resumes a transfer. A checksum can be forged, so nothing is written until the table with those entries has the certified hash. Each member has one turn as the last resort, so one liar stops no repair.

**What is left.** Over 1,024 damaged entries, or damaged checksums, still need one sound table. The member's status then names the pool's copy.

**Cost.** A repair reads the table three times, or five beside a liar.

**Test.** `TestTablesThatAreAllDamagedMendEachOther`.
