# Stopping a second pool of the same name destroys the first one's definition

**Trigger.** An operator has shares of a pool. It stops that pool, as `serve` advises for a second definition with the same name, serves the second, and later stops that too. It then reboots.

**What happens.** The stop exits 0, and says that the validators keep running. The status has `definition_lost`. After the reboot, beside a dead member, 0 of 4 validators attest. Seen in 2 of 2 runs. With another name 4 of 4 attest, as they do for the 40 s watched with `--no-reboot`.

**Promise.** P135.

**Cause.** `stopServing` (cmd/splitkey/serve.go) renames `NAME.json` over `NAME.json.stopped`. By the code, to serve the first pool again and stop it overwrites the second's in turn.

**No fix brought it.** The tester of the tools had it as a lead. cdf00ff1 makes it visible.

**To try.** Put the pool's id in the stopped file's name.
