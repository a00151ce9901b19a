# M115: a takeover named witnesses for whom some copy of the log refused it

**Status.** Fixed. **Found by** the drawn histories, in 2,018,698.

**How it showed.** A takeover dropped the retirement of operator 4 and the admission of operator 1. A second dropped that takeover, and chose operator 4 as a witness. A folder then went back to the first branch, and could not follow.
Its own takeover chose operator 1, and every operator said "op1 is retired, and cannot be a witness". The log decided nothing, and an imported key never signed.

**Cause.** A copy checks a takeover's witnesses against its own entries, as it must. The command passed over only those whom its own log retires after the kept entry.
The history passes before `d71fdb31`, the fix of [S91](S91.md), only because the second takeover draws other witnesses there.

**Fix.** The command also passes over two more kinds, while it has others: those that an entry has retired which a dropped takeover had dropped, and those that do not serve on the branch of a takeover that its log lacks. No rule of the log changes.

**Cost.** A takeover that drops another first asks the operators for their dropped entries. It may name four witnesses where it would have named seven.

**Limits.** Witnesses that a person names are taken as given. So are refused ones, if fewer than four others are left.

**Tests.** `TestAFolderThatHasMissedATakeoverFollowsASecondThatDropsIt` and `TestATakeoverNamesNoWitnessThatALaterBranchHasRetired` failed first. `TestSeedsThatOnceEndedStopped` has the history.

**Attacked** afterwards, with real processes. With real processes, a takeover dropped a retirement, a second dropped that takeover, and a third came from the first branch's store. Each chose its own witnesses and was decided, and the keys signed on. That was one run with no control, and it does not show that the earlier choice would have failed.
