# S564: another pool's unread log counted as one without the key

**Status.** Fixed.

Case: unread-log-admits-second-import

**Found by.** An outside tester, on real processes.

**How it showed.** Four operators served two pools, and were restored from backups while the first pool's members were down. They accepted that pool's imported keys for the second pool. When the first committee returned, 4 of 4 were slashed.

**Cause.** `CheckNoOtherPoolHas` passed for a log that was missing or old. We had chosen that, so that one pool could not hold up another's imports.

**Fix.** It fails unless each served pool has a head of this epoch or the last, and names the pool. The dealing and the doppelganger check both ask it.

**Cost.** A pool whose log cannot be read holds up the imports of its operators' other pools, until they read it or stop serving it. Keys that sign already go on.

**Test.** `TestNoMemberStoresAnImportWhileAnotherPoolsLogIsUnread`, a case of `TestNoCheckPassesBesideAnotherImport`, and the model's control `unreadLogIsEmpty`.
