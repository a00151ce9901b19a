# L3504: a restore took half an upload for a backup

**Status.** Fixed.

**Found by** an outside tester (a model). Case: helm-restores-a-cut-upload.

**How it showed.** A backup of 700 shares was uploaded at 90% of its length. `splitkey restore` exited 0 with 500, and the Helm pod deleted the whole upload that followed. `--json` showed no loss.

**Cause.** Since [L964](L964.md), a restore salvaged every cut file. Nothing in such a file says how much it lacks, so its count of lost shares could be zero although shares or a leanXMSS key were gone.

**Fix.** A cut file is refused, and nothing is written. `--salvage` takes what is left, and the result then has `"salvaged": true`.

**Cost.** Whoever restores a cut copy of a live vault needs the flag.

**Tests.** `TestACopyThatEndsBeforeASaveIsRestored` now wants the refusal first.
