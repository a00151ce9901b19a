# The holders of a left-out import sign beside a second import

This is `left-out-import.py`, but the holders' execution node stays down. [S1700](../../../bugs/S1700.md) has the cause and the fix.

**Runs.** At 3fefb753, 6 of 6 validators were slashed. With the fix, none was. Each ran once, and `--control` did not run.

The script takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.
