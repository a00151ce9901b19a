# C541: two newcomers that die before the handover strand a key

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: dead-newcomers-strand-a-key

**Found by** an outside tester.

**How it showed.** Two new members of four died for good once their switch had a block. Nobody had handed over, and all four former members signed on. No command could move the key back, or stop it.

**Cause.** Nothing undoes a switch, and the next generation needs the handovers of 2f + 1 members of this one. Only two of those are left.

**Fix.** None yet. We tried to count the silent members' shares as lost, so that the former members deal again. The command then got as far as the rehearsal, and stopped there: "only 2 of its members would hand it over, and that takes 3".

That refusal is right. The former members cannot show that they never handed over, since any of them may be back from an old disk. So the two that seem dead may have a certificate, and sign with one liar. A fix needs a kind of certificate that skips a generation, with evidence on the chain that the skipped one never began. Members on v0.3.0 would refuse it, so it needs a new version of the fold.

**Cost.** None.

**Test.** Marked as expected to fail: `TestAKeyMovesBackIfTwoNewcomersDieBeforeTheHandover`.
