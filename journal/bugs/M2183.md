# M2183: a restart of the service stopped a left-out key with no question

**Status.** Fixed where the folder has the entries that made the key. Named as a worry by the gate's author, and shown by an outside tester. Case: retirement/left-out-key-stops-unasked.

**How it showed.** v0.3.1 migrates from disks that lack a generated key, whose members sign on. `splitkey restart` with a password file refuses their upgrade. A plain start went ahead, and 2 of 2 keys stopped for good. They did not sign again on v0.3.1 either, which passes no left-out key that has lain idle.

**Cause.** Only the vault was asked, and [a start may not judge more strictly](../decisions/pool-gates.md) than the old worker's check, which has no password.

**Fix.** An operator keeps the old entries that an opening leaves out. The check that needs no password now refuses if they make a key that the migrated pool lacks.

**Cost.** An operator of such a pool that has those entries and no share of the key needs `--accept-downtime` once too.

**What is left.** A holder that has lost those entries is still asked only by `splitkey restart` with a password file.

**Test.** `TestAStartIsRefusedWhereTheOldEntriesShowALeftOutKey`.
