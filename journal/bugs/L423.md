# L423: pages of two copies of a vault opened as a third state

**Status.** Fixed.

**How it shows.** Two copies of one vault go on differently, and a read takes some pages from each. A mirror whose halves have run apart does that, and so can a disk that loses writes after a restore.
Each page was sealed only to its file and its place, so one wrong page of secrets was enough: the vault opened without shares that both copies had confirmed. A save could also move such a page's secrets, and wipe the page.

**The fix.** Each change has a random id. The mark, the change's pages of secrets and the next change all name it. A mixture is now damage, unless it is wholly one copy's last state.
An id inside the sealed part does what a chain of hashes would, costs no pass over the data, and lets each page be opened by itself. A page holds 126 shares, for 127.

**Tests.** `TestPagesOfTwoForksNeverMakeAThirdState` tries every mixture of two copies' pages. `TestASaveMovesNoSecretOfAnotherFork` has the save.
