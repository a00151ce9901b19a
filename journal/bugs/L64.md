# L64: a folder forgot the guardian's note of a takeover, and `pool resume` finished a dropped stop

**Status.** Fixed. It was a way round the fix of [L55](L55.md).

**Found by** a tester of takeovers, with real processes.

**How it showed.** As in L55, but the whole folder went back, so only the guardian had a note of the first takeover. With the guardian, `pool resume` refused, both before and after the second takeover that it advised.
With no guardian it finished the stop, and all members erased their shares. Their owner may have destroyed the keystore.

**Cause.** A command read the notes beside the guardian's key, and left no trace of them in the folder.

**Fix.** Each command that may write copies those notes into `takeovers/`, unless the folder's copy has been set aside. No rule changes: a command with no guardian now knows what an earlier one has read.

**Cost.** A takeover that was signed and never finished now holds up the mender and a plain `pool resume` too, while over f of its witnesses are away. To set it aside takes two renamings. The refusal names both files.

**Limits.** An old folder that no command has yet used with the guardian knows nothing, since `pool status` writes no note, and `pool sign` on another machine does not reach the folder.
Such a folder finished a stop, which is fixed: [L69](L69.md). That it can still move or import a key is [S31](S31.md).

**Tests.** `coordinator/copiednotes_test.go`. Both failed first.

**Attacked**, with real processes: the first case was run again. The folder got both notes, `pool resume` refused with the guardian and without, and all four members kept their shares. The rest was only read.
