# J14: Three histories failed because their operators take no clearing back

**Status.** Fixed, by the fix of [S121](S121.md). No excuse is new or wider.

**Found by** sweeps of drawn histories on new seeds. Six failed with "two committees". Each begins with a clearing that the judge rightly excuses as [S26](S26.md), and fails after the lost entry is back.

| History | What happens once the entry is back | Cause |
|---|---|---|
| 2,012,235 | The watermark is for the epoch after the start, and is ignored | [S120](S120.md) |
| 2,010,097 | The same. Then the members are restored to disks from before they had the entry, and those plans clear them | S121 |
| 2,017,671 | Two members start again before they have looked at the entry, and their plans clear them | S121 |
| 2,013,021, 2,015,911 and 3,000,313 | The members look at the entry, plan on, start again, and those plans clear them | this bug |

**Cause.** The histories' operators have the real guard, and no `recovery.Machine`. So nothing took their clearing back, as it does in the product. With that added, and without the fix of S121, the last three pass.

**Fix.** The guard now refuses those plans by itself, so the taking back was not added: the histories' operators only sign more than real ones. They now tell their guard of each epoch, as the machine does.

**Tests.** `TestSeedsThatSignedOnAfterALostWatermarkHadTurnedUp` (`internal/lab/histories`) runs all six.

**Since then.** The seeds from 3,000,001 to 3,007,605 were run once each, on four successive builds that have the fixes. None gave two committees. One ended [stopped](lost-share-and-dead-member.md), which is fixed.
