# W3218: an exit is requested that an unsent withdrawal would void

**Status.** Open. Found by an outside tester (a model). Case: unsent-withdrawal-voids-the-exit.

**How it showed.** Both files were written, and sent in that order. The chain ignored the exit.

**Cause.** The chain ignores an exit or a consolidation while a withdrawal is pending. It keeps no trace of one that is paid, so a command cannot tell an unsent file from an old one.

**Fix.** None yet. The command warns, and names the file, which passes the case's script. The fix to try is to note the stake with the file, as for a top-up, and refuse while it has not fallen.

**Cost.** The warning also comes for a file that was paid long ago.

**Test.** `TestAnExitRequestNamesAWithdrawalThatWouldVoidIt`, and the marked `TestNoExitIsRequestedThatAnUnsentWithdrawalWouldVoid`.
