# P1207: the upgrade left a job of v0.3.0 in the store alone

**Status.** Fixed. Found by a tester. Case: upgraded-job-is-not-in-ordered-here.

**How it showed.** A job that v0.3.0 had ordered failed with `ordered_elsewhere` after the upgrade and a new store.

**Cause.** The file of [P676](P676.md) got only new orders.

**Fix.** A command that writes copies the store's orders into it, if it lacks one.

**Test.** `TestARequestThatOnlyTheStoreKnewOutlastsIt`.
