# With an unreadable payer.vault, commands that need no payer now fail

By an outside tester, at 5e18a23a.

**Trigger.** `payer.vault` is damaged. The script empties it. No transaction waits.

**What happens.** `pool plan`, `pool request exit`, `pool resume --transactions` and the guardian's `pool exit --all` do their work, and then exit 1 with code `failed`: "what this command has done stands, but it is not known whether a transaction of an earlier command still waits". A script that retries fails again, and its requests then have `"new": false`. The message names the file, so a person can mend it.

**Promise.** docs/automation.md: the exit code is 0 on success, and a repeat "finishes what is left". The comment on `cancelBeforeExport` says that `--transactions` is how a pool does without its payer.

**Cause (read).** `withPool` ends each writing command with `CancelPassedOver`. `MayHavePaid` asks only whether the file exists, and a key that cannot be opened is then an error. It may be meant for commands that give orders; for the others a warning would do.

**Repeats.** 2 of 2, with `exit --all` in one. **Control:** with the file whole, all four exit 0. **v0.3.0** exits 0 for the first three in the same damaged folder, so this came with 77e049ec.
