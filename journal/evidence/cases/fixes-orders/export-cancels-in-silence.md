# A command with --transactions cancels a waiting order, and says "nothing was sent"

By an outside tester, at 5e18a23a.

**Trigger.** `pool hot-key` is interrupted while blocks pass its transaction over, and says that it may yet enter the log. An unrelated `pool policy --graffiti x --transactions t.json` follows. A proxy before the simulated chain holds the transaction.

**What happens.** The second command pays for an empty transfer that cancels the new hot key. It prints "Your wallet pays" and "nothing was sent", and no note of the cancellation. The old key, which may be a thief's, stays in force. Only a line of progress might show it, if the cancellation takes long enough.

**Promise.** "Nothing was sent" is false. docs/pool.md#pay-for-gas documents the cancellation, and says that a command quotes its cost first. Other commands print "That is cancelled: if you want it, run that command again". That note too is only on standard error, and in no JSON.

**Cause (read).** `cancelBeforeExport` in internal/pool/sender/cancel.go drops the count, and `ExportedError` carries only a failure.

**Repeats.** 2 of 2. **Control:** a `pool policy` with nothing to change and no `--transactions` prints the note. **v0.3.0** has no such cancellation (read), so this came with 77e049ec.
