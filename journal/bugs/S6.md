# S6: one liar ended the doppelganger check of a second import

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A member had heard one honest verdict during the first check. One frame from a liar then cleared the second import, while the key was live elsewhere.

**Cause.** Verdicts were counted by key, and the count outlived its check.

**Fix.** A verdict names its import ([S3](S3.md)), and is counted only for that one. The name is compared again when the check's end is saved, since a later certificate can come in between.

**Cost.** See [S12](S12.md).

**Tests.** `TestOneLiarDoesNotEndTheDoppelgangerCheckOfASecondImport`, `TestAVerdictCountsOnlyForTheImportThatItNames`.

**Attacked.** By reading only. A verdict is counted for one name, from members only, and the name is compared again under the vault's lock. A liar's other names reset no count, since a verdict that is not awaited is dropped first. Nothing was found.
