# L1: `splitkey backup` overwrote a later backup

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** An operator came back from an old disk, and its status asked for a backup. The file went from the shares of four validators to those of one.

**Cause.** `operator.checkReplaceable` compared only the identity.

**Fix.** `sharedb.Contents.Outdates` must hold. The vault has each signing limit of the file, and no higher. It has each share too, or shows that the share is of no more use:
every sharing that the vault keeps is a later one, or the pool's log has closed the share's move without it, or has freed the validator.
While the vault lacks shares, neither the command nor the status says to destroy other backups.
A backup whose note cannot be saved, as from a read-only folder, now succeeds and says so.

**Cost.** A backup reads and verifies the pools' logs. In doubt it refuses, as for a pending share from before a takeover, or one of a pool that is served no more. The person must then name another file.

**Tests.** `TestScriptABackupDoesNotReplaceALaterOne`, `TestAnOperatorFromAnOldDiskLeavesALaterBackupAlone`, `TestOnlyALaterVaultOutdatesACopy`, `TestABackupIsMadeThoughItCannotBeNoted`.

**Attacked.** `Outdates` still let a later backup go in three cases, which it now refuses. The file alone knew that a share is superseded, which may come with no limit.
It alone knew of a takeover, or of a new guardian or hot key. Or its share had been erased for a successor that a takeover has dropped. Test: the further cases of `TestOnlyALaterVaultOutdatesACopy`.
[A second reader](../evidence/key-life-second-review.md) read those three refusals. Each only keeps more backups.
