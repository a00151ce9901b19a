# S129: new members that got their certificate late signed under a history that the owner had proved in the log

**Status.** Fixed. It was a way round the fix of [S125](S125.md).

**Found by** a reader of the key's life, with a test in virtual time.

**How it showed.** A move's new members died just before they got its certificate. The former members went back to backups from during their check, so a second import, with a history, succeeded.
The new members came back, fetched that entry, and then got the certificate. They voted in epoch 1008, and the history ended in 1039.

**Cause.** A member looked for histories only at its start and when its log grew, and only for certified shares. A certificate needs no entry.

**Fix.** It also keeps the history for each pending share of a later generation (`keepHistories` in `node/clearing`). It verifies the owner's proof itself first, since any pool can deal a pending share of any key.

**Cost.** One proof is verified for each such share whenever the log grows. That was not measured.

**Tests.** `TestMembersThatGetTheirCertificateLateKeepALoggedHistory` (`internal/lab/virtual`), which failed first.

**Attacked** afterwards, with real processes. With real processes, in a pool with no proof yet, the new members signed nothing after the second import while all witnesses were up (1 run). With one witness down that import succeeded with no proof, and they voted in epochs 1028 to 1031, under a history up to 1063, in 2 of 2 runs at eb634929.
