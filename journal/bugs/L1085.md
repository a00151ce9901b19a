# L1085: `splitkey backup` took a peer that could not read the log for a holder

**Status.** Fixed.

Case: backup-trusts-a-peer-with-no-log

**Found by.** An outside tester, on real processes.

**How it showed.** Two members were rebuilt from older backups, and had no execution node yet. The other two overwrote their old shares, and the key was lost.

**Cause.** [L1082](L1082.md) went by a peer's word that it lacks no share, which only the log can tell it.

**Fix.** The command no longer destroys a backup with erased shares, whatever a peer says, unless the key was stopped or freed. The peers' word decides only which file keeps the name, and counts only from a sound peer.

**Cost.** Old shares stay in `FILE.old-…` until a person destroys that, and count towards their keys so long. The command says so.

**Test.** `TestABackupWithErasedSharesIsReplacedOnlyBesideEnoughHolders` and `TestAPeerThatCannotTellWhatItLacksShowsNoShares`.
