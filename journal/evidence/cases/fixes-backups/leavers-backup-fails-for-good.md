# Once a key has moved away, each backup to the usual file fails

**Promise broken.** The command's error says to keep the file "until the running operator, or `splitkey pool status`, shows that enough members have the new ones". `pool status` is healthy, and the command goes on failing. It takes no fault. No share is lost by the command itself.

**How it shows.** Two keys move away from an operator in turn, and it gets a new one. From the first move on, each `splitkey backup alice.backup` exits 1. It writes `alice.backup.new`, and later `alice.backup.new.new`, and names that file. `needs_backup` clears. So a scheduled job that copies `alice.backup` off the machine gets no new share, and the status warns of nothing. That lasts until a person moves the old file away.

**Cause** (read). `MayNeedErased` (`internal/keys/sharedb`) counts no holders for a key of which the operator has no newest share.

**Fix to try.** Since 24d20c06 a replaced file is kept as `FILE.old-…`. A leaver can take that way too, and destroy nothing.

**Runs.** 3 of 3, from 13daf954 to 9b40afb6. b5f4b6a2 has that fix, and the script passed there in one run.

**Control.** With refreshes in place of the moves, each backup exits 0. Two runs.
