# T15: a hot key that had been replaced could still sign the store's notes

**Status.** Fixed. It was a gap in the fix of [T12](T12.md).

**How it showed.** After a change of the hot key, the store was put back with a seal by the old key. The folder believed that seal's deposit.
So a thief of the old key that can write the store could withhold a deposit, or show a share as erased.

**Cause.** A seal counted if the hot key of the store's own log had signed it, and that log can lack the change.

**Fix.** A folder that has a hot key believes only that key's seal.

**Cost.** A folder that gets the new key by a copy, or that replaces a key which it never had, loses the old key's notes. That is T12's cost of a change with another store.

**Limits.** `--read-only`, and a folder with no hot key, still go by the store's log. And what a thief has sealed before the change is signed anew with the rest.

**Tests.** `TestTheSealOfAReplacedHotKeyIsNotBelieved` failed before the fix.

**Attacked.** By running, and nothing was found. With the old key's seal put back, a command caught up with the log, and the key was changed once more. Neither signed the old notes anew (`TestTheSealOfAReplacedHotKeyIsNotSignedAnew`).
With the fix taken out, its tests fail.
