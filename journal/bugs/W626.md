# W626: under Izar, `pool request exit --all` passed over validators whose certificates the folder lacked

**Status.** Fixed.

Case: exit-all-passes-over-the-targets

**Found by.** An outside tester.

**How it showed.** In an older copy of the folder it said "No validator needs this request".

**Cause.** Izar lists a validator under its leanXMSS key. One that was not found counted as not on the chain.

**Fix.** The command asks the members for those keys. If they cannot tell either, it writes what it can, and fails with `incomplete`.

**Cost.** A second reading of the state in such a folder.

**Test.** `TestARequestForAllFindsValidatorsWhoseCertificatesTheFolderLacks`, in `poolcli`.
