# After a peer has gone back to v0.3.0, one short stall stops a member's plans until it restarts

**Promise.** B11 and P35: with one member down, 99% of duties land, and after a proven start no validator waits for a plan. docs/operator.md allows the step back to v0.3.0, with the backup.

**How it shows.** Four operators upgrade from v0.3.0. Bob goes back to v0.3.0 and his earlier folder, and dave stops. The three sign on. Alice's worker then stalls for 4 s.
From then on 48 of 48 attestations are missed in eight epochs, on a chain that finalises. Her status says that the keeper proved the start, and does not say what the plan waits for.

**Cause.** `question.hasTokens` in `keeper/absence.go` is set once and never cleared. After the stall, `askAgain` clears `answered`. Bob now drops tokens, but does not count as an old peer, so `hasHeardEnough` finds one member of the two that it needs.

**A fix to try.** Clear `hasTokens` when a link ends or is replaced. Have the status name the wait.

**Runs.** 2 of 2. In the control, bob runs the same folder on the new release, and 0 of 48 are missed. That a restart ends it was only read.
