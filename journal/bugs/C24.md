# C24: a copy that was far behind two takeovers could not follow them

**Status.** Fixed. The fix of [C17](C17.md) had brought it.

**How it showed.** A copy ended in an entry that a takeover dropped. Over 32 MiB of entries and a second takeover followed while it was away. It then refused for good, and said to move the copy aside.
A copy that only grew while it fetched such a branch gave the same advice, once.

**Cause.** `followPart` took the earliest part of a long branch only if that began at the copy's very end.

**Fix.** It passes over the entries that the copy has by now. A part that holds a later takeover than the copy's replaces entries, as a whole branch does.

**Cost.** None. A copy on the losing side of a real fork, whose other side has grown by over 32 MiB before its takeover, must still be moved aside. Nothing but a takeover may drop entries.

**Tests.** `TestACopyThatIsFarBehindTwoTakeoversFollowsBoth`, `TestACopyThatGrowsWhileItFetchesABranchFollowsIt`.

**Attacked.** By running, and nothing was found. A copy follows three takeovers from four heights, with and without an entry to drop, wherever its branch fills (`TestACopyFollowsThreeTakeoversWhereverItsBranchFills`).
By reading: a part hangs by its digests on a takeover that was verified, and each entry is checked before any is saved.
With the fix taken out, its tests fail.
