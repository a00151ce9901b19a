# M39: On far links, three heads and faulty leaders cost an epoch's first vote

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It was there at `c99aaf23`, and the rule of [W27](W27.md) makes it likelier.

**How it showed.** In an epoch's first slot the honest nodes had three heads, and f members were dead, or echoed each first vote and fell silent. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.
These are the misses in 20 drawn orders of the leaders. Each cell has those at `c99aaf23`, under the first rule of [W2](W2.md), and now. With no delay, none is missed now.

| Blocks behind | 140 ms, dead | 140 ms, echoes | 200 ms, dead | 200 ms, echoes |
|---|---|---|---|---|
| 0, 1, 2 | 0, 0, 0 | 5, 20, 9 | 0, 1, 2 | 7, 20, 11 |
| 1, 2, 3 | 1, 9, 1 | 9, 20, 9 | 6, 17, 2 | 17, 20, 11 |
| 0, 0, 1, 1, 2 | 0, 0, 0 | 1, 20, 3 | 2, 8, 4 | 9, 20, 11 |
| 0, 0, 1, 2, 2 | 0, 0, 0 | 2, 20, 9 | 3, 15, 11 | 9, 20, 13 |

**Cause.** The timers allow for f lost rounds. Here honest leaders lose rounds too: one whose node is two blocks behind cannot tell which of the others' heads is the older. An echo also makes a leader wait for a report that never comes.

**Lead.** Tried: such a round ends at once, and a leader that is ahead picks the fallback from its reports. Both are in the table. Not tried: the members that know the order pass over a leader that is behind, or a first vote names its head's slot, which is a new frame.

**Tests.** Marked as expected to fail: `TestTheFallbackIsFoundBehindLeadersThatLagOrLieOnFarLinks` (`internal/core/engine`).

**Attacked**, for its reach. In virtual time, 28 scenarios had `far.yaml`'s links, epochs of two slots, late, orphaned or missing blocks, lagging nodes, and f liars of five kinds. Each passed the audit.
Ten of them were also run before the rule of W27, and none landed more duties there. A node that is two canonical blocks short counts as behind, so beside f faulty members the audit does not ask for that vote. No further fix was tried.
