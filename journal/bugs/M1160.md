# M1160: under Izar, a restart beside a faulty member costs the rest of the period's blocks

**Status.** Open. It is what the fixes of [M859](M859.md) and [M860](M860.md) leave, and their author found it.

**How it shows.** One member is dead and another restarts, or two restart at once. No block lands until the key's next period.

**Cause.** A member regains a leaf only on the word of all three others.

**Why two words cannot do.** The restarted member, the absent one and a liar may have signed at the leaf. The liar and the fourth then both call it unused, just as if it were.
That is the control `fewWords` of model/xmss, which gives a leaf two uses in 287 states.

**No rule can close the bug,** for keys whose leaves last longer than a restart. `TestARebootBesideADeadMemberLooksLikeARestorePastAUsedLeaf` in `model/xmss` plays both runs. The two honest members that run have the same memory in each, and hear the same. Any rule that saves the block in the first gives the leaf two uses in the second.
The chain cannot tell the runs apart, since the liar can keep the first signature back. Nor can the first use wait for the fourth member, since a committee must sign beside a dead one.

**What could narrow it.** A start that the keeper proves could keep its leaves, if the stamp covered their record. That would not help after a reboot, which is the test's case. While [S578](S578.md) is open, it could also let a leaf sign twice, unless it were kept to absences of under two seconds.

**Not this bug.** Before the fork, `izar-short.yaml` misses the six attestations of one slot, after a member has lost its disk beside the liar. That is [M14](M14.md), and by itself costs 2.2% of the possible duties.

**Test.** `TestARestartBesideADeadMemberUnderIzarLosesNoBlock`, which is expected to fail.
