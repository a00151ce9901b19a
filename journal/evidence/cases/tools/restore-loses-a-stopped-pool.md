# A backup leaves out the definition of a pool that the operator has stopped serving

Kind: missed duties, and a backup that silently lacks what a restore needs. At aa96a0e9.

**Promise.** P135: after `serve --stop` the operator goes on with its validators' duties. P144, P147 and P148: one backup rebuilds the operator, which then catches up. docs/operator.md#back-up lists the pools' definitions as in the backup.

**Trigger.** `splitkey serve --stop pool` while the operator has seats, `splitkey backup`, a lost disk, `splitkey restore`. Another member is dead.

**Result.** `backup` exits 0 with no warning. The restored operator has the shares and no definition, never passes its start check, and 0 of 4 validators attest. `doctor` fails: "a pool whose definition is gone". Without `serve --stop` (`--control`), or with the stopped folder less `data/` (`--image`), 4 of 4 attest. With no member dead it attests on its peers' plans. The way out is to get the definition again, which also serves that pool again.

**Cause.** `serve --stop` renames the file to `NAME.json.stopped`, which the log keeper now needs. `enclosedPatterns` in operator/backup.go has only `pools/*.json`. By the code, `backup` also replaces a backup that has a definition by one that lacks it, with no warning, if the file is lost rather than damaged.
