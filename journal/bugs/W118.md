# W118: `pool policy` exited 0, while dropped validators paid the old address

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** A takeover had dropped a validator's creation. A new fee recipient was reported as in force from an epoch, and all 168 later blocks paid the old one. Breaks P48 and P61 of [the promises](../evidence/promises.md).

**Cause.** A member keeps its last policy for a key that the log lacks. It cannot take the pool's, since the key may have its own. The command did not look for such keys.

**Fix.** The order stands, since it may be urgent. The command then fails, names such a key, and advises `pool apply --dropped`. So does `pool apply` of a policy.

**Cost.** Each policy ends with that error for as long as a dropped key is left dropped. Keys of entries that were dropped unseen are not looked for, since every policy would then fail for good.

**Tests.** `TestAPolicyKnowsOfKeysThatATakeoverHasDropped` (`internal/pool/coordinator`).

**Attacked** afterwards, with real processes. The command failed beside a dropped creation, after two takeovers, and passed after `pool apply --dropped`. After a dropped move, and beside an unfinished stop, it exited 0, and the blocks did pay the new address.
