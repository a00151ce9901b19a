# S114: after two takeovers, a thief of the hot key can finish a logged move beside a branch that has given its key to others

**Status.** Open. It is what the fixes of [S100](S100.md) and [S113](S113.md) have left.

**Found by** the developer of S100, by reading. [A reviewer](../evidence/key-life-seventh-review.md) showed it with a test.

**How it shows.** As in S100: a logged move, a takeover that drops it unseen, a second list, former members back from old disks, and a second takeover that keeps the move.
The commands refuse to finish it. A thief logs a new watermark and asks the members, and the key has two committees.

**Cause.** The evidence, and `--risk-slashing`, are the command's business. A member cannot tell a command that has passed the gate from a thief.

**Tried.** Holding every request to S113's rule. The test then passes, but `--risk-slashing` finishes nothing, and `pool stop` failed with the keystore at hand. Two tests of S100 and L55 showed that.
By reading, each restart beside a resharing that any takeover has kept would then need a vouch. So that was left out.

**Lead.** Let a member that is not cleared take such a request only under a mandate that the guardian has signed since the last takeover, and that names the sharing. The command would draft it once the gate is passed.
That is a new kind of order, and a change to the log's format.

**Until then.** Run `pool hot-key` on a clean machine before a second takeover, and destroy disk images after each move.

**Tests.** `TestAThiefFinishesNoLoggedMoveBesideAnotherBranch` is marked as expected to fail. It shows the two certificates, and runs no chain.
