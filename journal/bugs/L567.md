# L567: a `tar` copy of a running operator's vault was damaged

**Status.** Fixed.

Case: tar-of-live-vault-is-damaged

**Found by.** An outside tester, on real processes.

**How it showed.** `tar` stood still while one of 20 validators was refreshed. The copy did not open, so the identity and all shares were lost with it. The same copy of v0.2.0's vault restores.

**Cause.** A save changes the file in place. It wipes pages whose other shares have moved past the size that the copier has taken.

**Fix.** Before it overwrites anything, a save asks the kernel whether anybody else has the file open, by taking a write lease and giving it back. If so, or if that cannot be known, it replaces the file by a rename, and the copier keeps the old one. A second, whole backup in the folder was rejected: it would hold erased shares, or be rewritten at each erasure.

**Cost.** Two system calls a save. Each save is a whole rewrite during a copy, and always where there are no leases, as on macOS. A copier that opens the file between those two calls with `O_NONBLOCK` gets an error. One that takes the size before it opens the file can still miss a save that falls between the two.

**Test.** `TestACopyThatStandsStillDuringASaveIsWhole`.
