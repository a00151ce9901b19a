# T1: Whoever could write the pool's store chose a key's members

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Two made-up rows among the store's dropped entries had `pool apply --dropped` give a key to four accomplices.

**Cause.** The operators' dropped entries were verified, and the store's were not. The command did not print the members.

**Fix.** One function verifies both, and passes over what has no proof. The command shows every order with its members before the guardian signs. See [the gate](../decisions/takeover-gate.md).

**Cost.** In a pool that has had a takeover, each command checks the votes of every dropped entry.

**Tests.** `TestMadeUpDroppedEntriesChooseNoMembers`, `TestNothingComesBackThatThePersonHasNotSeen`.

**Attacked.** Held against rows with no votes, by reading. Rows that a replaced guardian and former witnesses had signed were believed: see [L13](L13.md).
