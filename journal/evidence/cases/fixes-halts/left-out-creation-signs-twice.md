# Restored former members sign for a key that the migration lacks

[S1880](../../../bugs/S1880.md) has the cause and the fix. A developer wrote the script, which takes v0.2.0's programs from `$SPLITKEY_OLD_BIN`.

**Runs,** one each. At aa96a0e9, all 6 moved validators were slashed, and none with `--control`. With the fix none was, and all 6 attested.
