# W690: `pool apply` wrote only a part of a top-up

**Status.** Fixed.

Case: drafted-top-up-leaves-out-validators

**Found by.** A tester.

**How it showed.** One of two validators had had the same amount before. The file had only the other, and the whole top-up was then refused. It was in no release.

**Cause.** The fix of [W686](W686.md) took the mandate's keys for the command's. A mandate leaves out what the log allows already.

**Fix.** The draft says whether it is whole. For any other, and for one of v0.3.0, `pool apply` writes nothing, and asks for `pool top-up`. The draft cannot list the keys, since v0.3.0's `pool sign` keeps only 512 bytes of fields that it does not know.

**Cost.** An optional field in the file of mandates.

**Test.** `TestApplyWritesNoPartOfATopUp`.
