# X538: a stranger filled the operators' logs with copies of one record

**Status.** Fixed.

Case: stranger-copies-fill-the-log

**Found by** an outside tester.

**How it showed.** A stranger repeated the body of a policy 311 times. Each operator's file grew from 3 KB to 1.3 MB. With a room of 1 MiB none read on, and no exit was signed.

**Cause.** An operator saved each record with any body of that hash that it had.

**Fix.** Only the first record with a body holds it, and the fold looks the others up. That covers copies under the true seal too, which the header does not always void.

**Cost.** None.

**Test.** `TestABodyIsSavedOnceHoweverOftenItIsRepeated`.
