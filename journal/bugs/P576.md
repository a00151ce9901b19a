# P576: `pool import` refused Lighthouse's `validators` folder

**Status.** Fixed.

Case: lighthouse-folder-is-refused

**Found by.** An outside tester, on real processes.

**How it showed.** It called `validator_key_cache.json` a keystore of version 0, and imported nothing. The folder was built from Lighthouse's source; Lighthouse itself was not run.

**Cause.** Each JSON file with a field `crypto` counted as a keystore.

**Fix.** One that also has `uuids`, as that cache does, is passed over.

**Cost.** None.

**Test.** `TestLighthousesKeyCacheIsNoKeystore`.
