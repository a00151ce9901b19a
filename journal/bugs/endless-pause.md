# endless-pause: two votes of one witness began each other's pause anew, for ever

**Status.** Fixed. **Found by** the sweep of 10,000 drawn histories: 2,000,282, 2,001,852 and 2,005,386 never ended.

**How it showed.** Their stacks showed votes that waited in `logkeeper.tell`. In the test, a witness gives no vote for an hour while another is silent.

**Cause.** A vote pauses for a silent witness, and that pause counts for one list of witnesses. If the list changed while a vote paused, and another vote came, each found the other's list when it woke, and began anew.

**Fix.** A vote that a later one has followed ends if it has lost its pause. It would have been refused in any case.

**Cost.** None. No pause is shorter.

**Tests.** `TestTwoVotesAmongOtherWitnessesDoNotBeginEachOthersPauseForEver` failed first. The three histories pass.

**Attacked.** With real processes, the witnesses were changed three times while a vote waited for a dead or paused one, and the newcomer was paused during the next vote. All commands succeeded, the slowest in 42 s. It is not known that any reached the new check.
By reading, that check ends only a vote that would be refused.
