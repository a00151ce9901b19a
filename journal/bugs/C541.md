# C541: two newcomers that die before the handover strand a key

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: dead-newcomers-strand-a-key

**Found by** an outside tester.

**How it showed.** Two new members of four died for good once their switch had a block. Nobody had handed over, and all four former members signed on. No command could move the key back, or stop it.

**Cause.** Nothing undoes a switch, and the next generation needs the handovers of 2f + 1 members of this one. Only two of those are left.

**Fix.** None is safe for a move with a newcomer that may run v0.3.0. For other moves one may exist, and it was not built. We tried to count the silent members' shares as lost, so that the former members deal again. The command got as far as the rehearsal: "only 2 of its members would hand it over, and that takes 3".

So any fix must let a later generation or the owner sign with no handover of the stranded one. It must then see to it that the stranded one never signs. Here is a run in which it cannot. The key moves from A, B, C and D to A, B, E and F, and A lies.

1. E and F are cut off, and have no execution node. To everybody else they look dead, so the fix takes the key back.
2. C and D go back to images from before that, which run v0.3.0. Whatever they promised is gone.
3. E and F are linked again, and prove their shares. A, C and D hand over, and A, E and F sign beside the key's new holders.

That has one liar, and no node that lies. Step 3 reads no record after the switch, so neither a new record nor a new version of the fold stops it. `TestNewcomersThatSeemedDeadSignWithoutAnyLaterRecord` plays that step on whole operators, 15 epochs after their last reading. The programs of v0.3.0 handed over in the same way, 20 epochs after their nodes had stopped.

A later release could do it, once no member can go back to v0.3.0. A newcomer would begin to sign only with a view of the log as of its watermark, and 2f + 1 former members that are past their start checks would show that no earlier certificate exists. That would move the point of no return by four epochs: newcomers that die just after the handover strand the key under any design.

**A second reader,** on paper: the run holds, but needs E and F to sign with no fresh view, and shows only C and D on v0.3.0. So it does not rule out that later design for a move whose newcomers all have the new rule when they get their shares. That would need a proof that no v0.3.0 image of a newcomer can get or use its share.

A developer agrees, also on paper. An image from before the dealing has no share, and a later one could keep it in a kind of record that v0.3.0 refuses. So this is no proof of impossibility for such moves. The design needs that record, a mark of such moves in the log, a record that undoes a switch, and so a new version of the fold. It also needs a new rule for when a newcomer begins to sign, with its model. A mistake in any of them slashes, while a stranded key signs on and can still exit. It was not attempted.

**Cost.** None.

**Test.** Marked as expected to fail: `TestAKeyMovesBackIfTwoNewcomersDieBeforeTheHandover`.
