# C614: without finality the auto-replacer kept the folder's lock

**Status.** Fixed.

Case: auto-replacer-blocks-exits

**Found by.** An outside tester.

**How it showed.** For 25 epochs `pool exit`, `pool vouch` and `pool hot-key` failed with `busy`.

**Cause.** The auto-replacer waited for finality with the folder open. So did a job of the API.

**Fix.** A service stops waiting once finality is over four epochs old, and closes the folder. The auto-replacer opens it again when finality is back. A job tries again each minute.

**Cost.** After a stall, the next command or replacement writes the cluster file.

**Test.** `TestTheAutoReplacerFreesTheFolderWhileFinalityStalls`, in `pool/coordinator`.
