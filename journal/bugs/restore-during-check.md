# restore-during-check: a restore to a backup from during the doppelganger check stopped an imported key

**Status.** Fixed.

**How it showed.** All four members went back to such backups, in an epoch in which the key had voted. Each took that vote for a doppelganger's, and only a second import ended that.

**Cause.** A check that began again counted the epoch of its own start, in which the committee had still signed.

**Fix.** If a check begins in or after the committee's first epoch, a vote in the epoch of that beginning is no verdict. The count of quiet epochs starts after it.
A vote in a later epoch still stops the key. If it is the committee's own, then f + 1 honest members have cleared the key, and overrule the verdict.

**Cost.** Such a check finds a real doppelganger one epoch later. The member does not sign meanwhile.

**Tests.** `TestAKeySignsAgainAfterARestoreToTheTimeOfItsCheck`, `TestAVoteInTheEpochOfALateStartMayBeOurOwn`.

**Attacked.** By reading only. `mayBeOurOwn` passes over one live epoch after a start, but counts it as no quiet one. So a key that is live in each epoch is never cleared, however often members restart. Nothing was found.
