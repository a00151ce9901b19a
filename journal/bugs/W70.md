# W70: a refused import was told to discard another pool's import that had ended already

**Status.** Fixed. It came with the fix of [S53](S53.md), and was in no release.

**How it showed.** An import had reached two members and failed, and that pool then had a takeover. The two refused the key for another pool, and advised `pool discard`, which changed nothing.

**Cause.** A member keeps a pending share from before a takeover, since a dropped entry may have named it. So the refusal is right, and the advice was not.

**Fix.** The refusal also says to name other members.

**Cost.** None. Those members refuse the key for good, as former members do.

**Tests.** `TestTheAdviceOnAnotherPoolsPendingShareLeadsToAnImport` follows the advice to the end.
