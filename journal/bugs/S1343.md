# S1343: an old disk whose clocks are all behind votes again

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A member votes, and starts from a disk of the last epoch, with its clock and its node's seven slots behind. It owns that epoch again.

**Why no fix is possible.** Its disk and every clock are as they were at a true start seven slots earlier. Only peers could tell, and they may have gone back alike. A lone member makes no quorum at the wrong time.

**Test.** Expected to fail: `TestAnOldDiskWhoseClocksAreAllBehindVotesOnce`.
