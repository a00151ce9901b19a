# L7: an earlier copy of the log brought an earlier fee recipient back

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** New members came back with their newest vaults and an earlier log. 26 blocks paid the old address.

**Cause.** `Contents.Learn` copied the policies from the log, and did not note how far that log had come.

**Fix.** It notes the position, so `Follow` copies nothing from an earlier log.

**Cost.** None.

**Tests.** `TestAnEarlierLogDoesNotBringAnEarlierFeeRecipientBack`.

**Attacked.** An earlier fee recipient came back by another way, which the fix of [C9](C9.md) had opened. That is fixed. Nothing was found in this fix itself.
