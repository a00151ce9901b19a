# M1160: under Izar, a restart beside a faulty member costs the rest of the period's blocks

**Status.** Open for a restart. A short stall [keeps its leaves](../decisions/notes-for-leaves.md). It is what the fixes of [M859](M859.md) and [M860](M860.md) leave, and their author found it.

**How it shows.** One member is dead and another restarts, or two restart at once. No block lands until the key's next period.

**Cause.** A member regains a leaf only on the word of all three others.

**Why two words cannot do.** The restarted member, the absent one and a liar may have signed at the leaf. The liar and the fourth then both call it unused, just as if it were.
That is the control `fewWords` of model/xmss, which gives a leaf two uses in 287 states.

**No rule can close the bug beside a dead member,** for keys whose leaves last longer than a restart. `TestARebootBesideADeadMemberLooksLikeARestorePastAUsedLeaf` in `model/xmss` plays both runs. The two honest members that run have the same memory in each, and hear the same. Any rule that saves the block in the first gives the leaf two uses in the second.
The chain cannot tell the runs apart, since the liar can keep the first signature back. Nor can the first use wait for the fourth member, since a committee must sign beside a dead one.

**What could narrow it.** A start that the keeper proves could keep its leaves, if the stamp covered their record. That would not help after a reboot, which is the test's case. It must be kept to absences of under two seconds, after which a copy may have run.

**The argument has two gaps, and neither was built.** With faults in a fifth of the time, leaves that were not regained cost 65 of 84 lost blocks under Izar, most of them while all four members were up again. So this is the largest curable loss there.

*A promise on the disk.* The two runs need a member that may sign at any moment. With a note of reach R on the disk, a reboot of under R slots keeps its leaves, also beside a dead member. Every start without such a note must then wait R − 1 slots, and a duty that is first named within R slots is lost. Proposers are known 32 to 63 slots ahead, so R is at most 32, and preferences, which are signed an epoch ahead, get none.

*Reserve leaves, for two members that were down together and are back.* The argument needs a leaf that three members can use without the fourth. Let a leaf of the older half of its life be a reserve:

1. As it becomes one, the members exchange their words on it. A member that has all three *certifies* it, in memory.
2. A member signs at a reserve only with the coin shares of all three others, and a share that it sends ends its certificate.
3. Two certificates from after its start give a member the reserve. One is honest. That member heard all the others call the leaf unused, and no honest member has signed there since without its share.

It trusts no disk, and no start waits. Beside a dead member it halves the leaves at hand, from 8 periods' to 4. A liar can spoil each reserve by asking for its shares, which leaves things as they are today. A key has no reserve in its first four periods.
[A model](../decisions/reserve-leaves.patch) of one generation holds in 1,194,332 states. Its first form had a hole: a member must sign nothing after its word that the hearer may have shared before its start. So certificates need the same wait as words do.
It needs a new frame, a search with two generations, and a version of the log that shuts out each build which would use a reserve with three.

**Not this bug.** Before the fork, `izar-short.yaml` misses the six attestations of one slot, after a member has lost its disk beside the liar. That is [M14](M14.md), and by itself costs 2.2% of the possible duties.

**Test.** `TestARestartBesideADeadMemberUnderIzarLosesNoBlock`, which is expected to fail.
