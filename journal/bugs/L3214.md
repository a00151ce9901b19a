# L3214: a power cut emptied the files of a request

**Status.** Fixed. Found by an outside tester (a model). Case: power-cut-empties-written-requests.

**How it showed.** A Safe's batch had no bytes, or the folder was gone and its repeat was called new.

**Cause.** Only one file was synced, and no folder. A repeat first removed the set.

**Fix.** Each file and both folders are synced. A repeat replaces the files one by one.

**Cost.** A sync for each file.

**Test.** None in the repository, since no test can cut the real file system's power. The case's script does.
