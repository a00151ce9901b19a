# S3: a second import's fuller history was lost

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The second import was interrupted and `pool resume` followed, or three members came back from backups that the status called current. The committee then signed under the history.

**Cause.** A second import keeps the sharing and raises only the low watermark, and everything went by the sharing's digest. A member that had cleared the key also ignored the new certificate.

**Fix.** One design for S3, [S6](S6.md) and [S12](S12.md). An import has a name, `manifest.ImportName`: its sharing and its low watermark, which is what the key's owner signs.

- Generation counts and the answers to a survey carry the name. Whoever has the earlier import gets the later one, from a peer or from `pool resume`, and the status shows the lack.
- A member takes a later import even if it has cleared the key, and checks again. If over f members had cleared it with less history, the command fails and says so.
- No check ends, by the member's own count or by its peers' word, while the log has a later import with more history, or while the member has no log of the pool.
  That covers an import that reached nobody, and members that are all back from old vaults.
- The backup's fingerprint covers the name.

Dealing the key anew for each import would not have done: members that missed the dealing would still clear their old shares.
One case is left, which no member can see: 2f + 1 members and over f witnesses go back to before the second import, and all who know better are off ([S26](S26.md)). `pool status` shows it, and `pool resume` mends it.

**Cost.** The log cannot tell the owner's watermark from one that a thief of the hot key has logged. So that thief, or an import that dies between its entry and its certificate, holds up a key that is still under its check, until the owner imports again. The status says so.
A key that signs already goes on, but a member of it that has not ended its check stays out until then too. An operator with an imported key is asked for one new backup after the upgrade.
Three optional fields are new: `import` in a generation count and in a holding, and `cleared_watermark` in a commit confirmation. Members compare counts of imported keys on each new link, and every four slots during a check.

**Tests.** `TestTheHistoryOfASecondImportHolds`, `TestAFullerHistoryHoldsWhoeverHasMissedIt`, `TestMembersThatHaveClearedAKeyStopForAFullerHistory`, `TestTheStatusShowsASecondImportThatHasReachedNobody`, `TestAnImportThatOnlyTheLogHasHoldsAKeyUpUntilTheNext`.
`TestHistoriesOfImports` draws such imports under faults. With the fix taken out of `pool resume` it failed in 1 of its first 80 seeds, and with the fix taken out of the peers' counts in at least 5.
It also showed that an import with a history took any justified epoch that passed the beacon client's check. The import now refuses one of the future itself.

**Attacked.** By somebody who wrote none of the fix. Three attacks worked, and are fixed. Each test failed first.

- 2f + 1 restored members signed under the history although the clearing held them: [S17](S17.md).
- A thief's watermark, a member that had missed the check and a dead member left a key that had signed unable to sign, and `pool import` refused to help. It now logs the certificate's own watermark again, which restarts no check: `TestAThiefsWatermarkStrandsNoKeyThatHasSigned`. The owner's last word has since taken the place of that: see [S33](S33.md) and [M16](M16.md).
- Two copies of the pool certified watermarks of which neither covered the other. The members waited for good, the second copy's status showed no need, and its imports all failed. A survey now fetches the other certificate, and the next import covers both: `TestEitherCopyMendsTwoImportsThatHaveRaced`.

A takeover that drops a second import lost no history, even with the store lost: `TestATakeoverThatDropsASecondImportLosesNoHistory`.
[A second reader](../evidence/key-life-second-review.md) broke the second of those fixes. It counted silent members as signing, so an import with no history overruled a fuller one that only they had. Over f members must now say that their checks have ended, and the cure waits until they do: `TestSilentMembersAreNoReasonToOverruleAFullerImport`.

**Attacked again.** By reading only. The last fix only makes `logImportsAgain` rarer, and over f members that say so include an honest one whose check has ended.
It still counted silent members towards 2f + 1, so an import from an older store could overrule a history that only a silent member had. That has since been shown and fixed: [S49](S49.md).
