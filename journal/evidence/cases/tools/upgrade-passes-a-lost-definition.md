# The upgrade's restart passes a lost definition, and the operator stops signing

Kind: missed duties. At aa96a0e9, from v0.3.0.

**Promise.** CHANGELOG.md: "`splitkey restart` is refused, once the definition of a share's pool is gone", and "checks an upgrade by the new program's rules". P139.

**Trigger.** An operator on v0.3.0 has lost `pools/pool.json`, and signs on. Another member is dead. It installs the new program, and runs `splitkey restart`.

**Result.** The command exits 0: "It signs from slot N on". All validators are then `fenced`, and none attests. With the definition (`--control`), 4 of 4 attest.

**Cause.** `operator.CheckUpgrade` drops the `Rehearsal`, and so its `LostDefinitions`. Only `checkFiles` looks, which runs in the old worker, and v0.3.0 has no such check.
