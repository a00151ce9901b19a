# W108: `pool status` said to wait for a doppelganger check that never ends

**Status.** Fixed. [S91](S91.md) had made it common.

**Found by** a tester of imports, with real processes.

**How it showed.** A takeover had interrupted a key's check. The critical finding said "Wait: the check takes a few epochs". Only a note further down said to import the key again.

**Cause.** The finding went by the members' seats alone, and not by what the validator needs.

**Fix.** The check of a key that needs another import is a finding of its own, `doppelganger_check_held`, which says so.

**Cost.** The JSON and the metrics have one more cause.

**Limits.** An operator's own `splitkey status` still has no concern for it. Only the pool can import the key.

**Tests.** `TestNobodyIsToldToWaitForACheckThatNeedsAnotherImport`, which failed first.

**Attacked** at `222388e6`, on real processes. After a takeover in the check of four keys, the status advised another import, and never to wait. The three that were imported again then voted. The JSON and the metrics were not looked at.
