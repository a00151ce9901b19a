# L582: a backup without its resharing's certificate was called current

**Status.** Fixed.

Case: current-backups-lack-the-certificate

**Found by.** An outside tester, on real processes.

**How it showed.** Four newcomers backed up when their status asked, before the handover. The former members left, and the newcomers were restored. They held all shares, and with no certificate in the pool's store either, the key could neither sign, move nor exit.

**Cause.** A pending share and a certified one had the same fingerprint, since certificates were thought to come back from peers.

**Fix.** A resharing's certificate counts in the fingerprint, so the status asks again.

**Cost.** A second backup for each resharing, if the first is made before the handover.

**Test.** `TestABackupFromBeforeAResharingsCertificateIsNotCurrent`.
