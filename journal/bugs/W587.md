# W587: `doctor` passed a `data/` that links to a missing disk

**Status.** Fixed.

Case: doctor-passes-a-missing-data-volume

**Found by.** An outside tester, on real processes.

**How it showed.** The next start failed with "file exists".

**Cause.** A link that leads nowhere counted as a folder that the first start will make.

**Fix.** Package `disk` refuses it wherever it opens a folder, and names the missing target.

**Cost.** None.

**Test.** `TestALinkToAMissingDiskIsNoEmptyFolder`.
