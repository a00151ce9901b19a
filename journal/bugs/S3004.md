# S3004: the upgrade misread the tokens that v0.3.1 had stored

**Status.** Fixed. Tokens that v0.4.0 has already garbled come back only when their peer links again.

**Found by** an outside tester (a model), on real processes: upgrade-garbles-the-peers-tokens.

**How it showed.** A member on v0.3.1 was off while its peers upgraded. A copy of it then signed within 9 s in another place, where it should have waited for 90.

**Cause.** A record of `peers.tokens` grew from 100 to 108 bytes, and the file had no version. The test of v0.3.1's file had one record, of the new length.

**Fix.** The file has a header with its version. One with no header is read by the length at which its ids rise. The header is as long as a record, so v0.4.0 still reads the file.

**Test.** `TestEachTokenThatV031HasStoredStillCounts`.
