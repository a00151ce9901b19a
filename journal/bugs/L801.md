# L801: a stopped target crossed Izar with a key that nobody signs with

**Status.** Fixed. Found by an outside tester. Case: stopped-target-crosses-unseen.

**How it showed.** `pool stop` came between `izar register` and the sending of its file. `check` passed, and the status was well.

**Cause.** The stop went by the head state alone, and the forecast dropped stopped validators.

**Fix.** The stop refuses while the folder has a file that registers the key. If a registration lands all the same, the fate is `stranded`, the status has `izar_stranded`, and `pool request exit` takes the validator.

**Cost.** To stop such a validator, a person deletes the unsent file.

**Test.** `TestAWrittenRegistrationForbidsAStopAndALateOneIsReported`.
