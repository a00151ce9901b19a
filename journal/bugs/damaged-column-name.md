# damaged-column-name: a store with a damaged column's name said "check the disk", for ever

**Status.** Fixed. **Found by** the sweep of 10,000 drawn histories, in 2,005,913 and 2,008,625.

**How it showed.** A flipped bit had renamed a column of the SQLite store. It opened, and each command that saved an entry failed with "check the disk: SQL logic error: no such column".

**Cause.** Only SQLite's own "malformed" counted as damage.

**Fix.** A statement that no longer fits the tables counts too, so the error says to move the store away.

**Cost.** None.

**Tests.** `TestAWriteToAStoreWithARenamedColumnSaysToMoveItAway` failed first. Both histories pass, with [J11](J11.md). Nobody has attacked the fix.

**Attacked**, with 724 flipped bits in the store's header and schema. 283 did no harm, and 438 gave the right advice. Three, in the header's write version, still said to check the disk. They no longer do: `TestAWriteToAStoreWithADamagedWriteVersionSaysToMoveItAway`.
