# P735: after one bad upload, the Helm chart's pod never waited for a backup again

**Status.** Fixed. Found by an outside tester. Case: helm-cut-upload-never-recovers.

**How it showed.** Each start ended at once, so nobody could replace the file.

**Cause.** The script ended when the restore failed.

**Fix.** It goes on running, and tries again every five seconds. It deletes nothing, since the fault may be the beacon node's.

**Cost.** None.

**Test.** `TestThePodsMakeRestartChangeAndRestoreAnOperatorAndServeAPool`.
