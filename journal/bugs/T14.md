# T14: `pool discard` gave up a key whose deposit a store of v0.1.0 had noted

**Status.** Fixed. It came with the fix of [T12](T12.md).

**How it showed.** The store had a deposit's row with no seal, another folder had the file, and the members had lost their shares. The status advised `pool discard`, which gave the key up. Their backups might have brought it back.

**Cause.** The choice of what to give up asked whether a deposit must be written, and that no longer believes such a row.

**Fix.** Any row keeps a key from being given up, as before T12.

**Cost.** None.

**Tests.** `TestADepositsRowWithNoSealKeepsAKeyFromBeingDiscarded` failed before the fix.

**Attacked.** By running, and nothing was found. The hot key was changed, the store was put back, and one member after another lost its share: no key was given up (`TestAChangeOfTheHotKeyLetsNoKeyWithADepositBeDiscarded`).
A store from before the deposit, which has no row, was not tried.
With the fix taken out, its tests fail.
