# W1428: a top-up that v0.3.0 had drafted was never called new

**Status.** Fixed. Found by an outside tester. Cases: old-top-up-draft-is-never-new, first-deposits-are-called-old. No release has it.

**How it showed.** `pool apply` wrote no file, and `pool top-up` then wrote it as a repeat.

**Cause.** Such a draft does not say whether it names all validators of its top-up.

**Fix.** `pool apply` writes the file: see [W1642](W1642.md).
With `--transactions`, no file is ever new, and that stays. Only a command that has itself sent the record knows that no other had the file. A note in the folder would come back with a snapshot, and the deposit would be sent twice.

**Cost.** None.

**Test.** `TestAnEarlierReleasesDraftOfATopUpIsNewOnce`.
