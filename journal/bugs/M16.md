# M16: a thief of the hot key can keep a member of an imported key out for as long as another member is dead

**Status.** Open. It came with the fix of [S3](S3.md), which closed a way to be slashed.

**How it showed.** One member had missed the key's doppelganger check, and another was dead. A thief had filled the log's list of that import's watermarks. The key could neither sign nor be reshared. `pool stop` still took it back.

**Cause.** No check ends while the log has a later import with more history, and the log cannot tell the owner's watermark from a thief's. `pool import` answers by logging the owner's again, but a full list takes no more. The new dealing that it orders then needs every member.

**Lead.** Let an entry carry the owner's proof of an import's watermark, and have members heed only those that do. Or let a full list take a watermark that it has already.

**Tests.** `TestAThiefThatFillsTheListOfWatermarksStrandsNoKey` is marked as expected to fail.
