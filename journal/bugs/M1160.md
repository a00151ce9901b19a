# M1160: under Izar, a restart beside a faulty member costs the rest of the period's blocks

**Status.** Open for a restart beside a member that stays dead. A short stall [keeps its leaves](../decisions/notes-for-leaves.md). It is what the fixes of [M859](M859.md) and [M860](M860.md) leave, and their author found it.

**How it shows.** One member is dead and another restarts, or three restart at once. No block lands until the key's next period.

**Cause.** A member regains a leaf only on the word of all three others.

**Why two words cannot do.** The restarted member, the absent one and a liar may have signed at the leaf. The liar and the fourth then both call it unused, just as if it were.
That is the control `fewWords` of model/xmss, which gives a leaf two uses in 287 states.

**No rule that trusts no disk can close the bug beside a dead member,** for keys whose leaves last longer than a restart. `TestARebootBesideADeadMemberLooksLikeARestorePastAUsedLeaf` in `model/xmss` plays both runs. The two honest members that run have the same memory in each, and hear the same. Any rule that saves the block in the first gives the leaf two uses in the second.
The chain cannot tell the runs apart, since the liar can keep the first signature back. Nor can the first use wait for the fourth member, since a committee must sign beside a dead one.

**What could narrow it.** A start that the keeper proves could keep its leaves, if the stamp covered their record. That would not help after a reboot, which is the test's case. It must be kept to absences of under two seconds, after which a copy may have run.

**Cured: two members that were down together, and are back.** They regain [the reserves](../decisions/reserve-leaves.md). A key has none in its first periods.

**The argument has one gap, which was not built.** The two runs need a member that may sign at any moment. With a note of reach R on the disk, a reboot of under R slots keeps its leaves, also beside a dead member. Every start without such a note must then wait R − 1 slots, and a duty that is first named within R slots is lost. Proposers are known 32 to 63 slots ahead, so R is at most 32, and preferences, which are signed an epoch ahead, get none. No earlier release waits so, and the log would first have to shut those out.
So a program *can* cure the marked test's restart of a second, at a price to every other start. No program can cure an absence that is longer than proposers are known ahead, or a lost disk.

**Not this bug.** Before the fork, `izar-short.yaml` misses the six attestations of one slot, after a member has lost its disk beside the liar. That is [M14](M14.md), and by itself costs 2.2% of the possible duties.

**Test.** `TestARestartBesideADeadMemberUnderIzarLosesNoBlock`, which is expected to fail.
