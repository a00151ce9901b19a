# C11: a relay's lines had no bound in total

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** One key held 89 MiB in queues. 280 keys that a pool had made up held all 16,384 descriptors of a real operator.

**Cause.** Each bound was for one line or one key, and a pool can list any number of keys.

**Fix.** Each thing that a caller takes now has a bound above the key.

| What | Bound | Who loses beyond it |
|---|---|---|
| connections that are served, and as many in their handshake | 1,024 for a pool | the oldest of the key with the most |
| queues | 6 MiB for a key, and 32 for the relay | the line that has been behind for longest |
| the keys that a line has asked for | four bytes each, not a whole entry | |
| the relay's budget | an equal part for each pool | |
| requests to the key manager, but for the hot key's | 32 MiB for a pool and a kind of caller | the longest |

A connection has a place in each pool that lists its key, and ends only once it has lost them all. The key waits in the shortest of their queues for the budget.

**Cost.** A relay can serve 1,024 hidden operators of one pool. More would push each other out; Tidewell has 600.
The bounds are for each pool, so two hostile pools take more than one. The kernel's buffers are not counted.

**Tests.** `TestOneKeysLinesTogetherHoldLittleMemory`, the tests of `relay/crowd_test.go`, and `TestRequestsThatNeverEndHoldLittleMemoryTogether`.
`TestAnOperatorStaysSmallAndSignsThroughAFloodOfLines` aims two minutes of [C2](C2.md)'s calls, and of 280 made-up keys, at a real operator whose committee has no member to spare.
On three cores that made 93,426 calls. The operator had 239 MiB and 1,120 open files at most, and 62 of 62 attestations and 123 of 123 blocks landed.
With the fix of [C27](C27.md), on four cores, it made 107,667. The operator had 241 MiB and 1,129 open files at most, and as many duties landed.

**Attacked.** A hostile pool that listed another's operators could end half of their lines, and again after each redial. A line went into the emptiest room of its key's pools, and the hostile pool then filled its own.
A connection now has a place in each. Test: `TestAPoolThatListsAnothersOperatorsCannotEndTheirLines`.
The bounds stay for each pool. Only the operator's owner can add a pool, and a bound on all together would let one pool crowd out another.
