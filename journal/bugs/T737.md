# T737: five bytes made a background link allocate a whole frame

**Status.** Fixed. Found by an outside tester. Case: FuzzFrames.

**How it showed.** `FuzzFrames` failed on a header with no body.

**Cause.** The buffer grew by the stated length, up to 64 KiB, before the bytes came.

**Fix.** It grows as they come.

**Cost.** One small allocation for each frame.

**Test.** `FuzzFrames`, with that header among its seeds.
