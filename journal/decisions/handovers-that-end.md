# One rule for waiting in a handover

**The problem.** A member that hands over stops signing, and each did so on its own evidence. Four cases with one ordinary fault stopped a key with no end: [C3400](../bugs/C3400.md) to [C3403](../bugs/C3403.md).

**The invariant.** With at most f faulty members in each committee, on a chain that finalises, one generation signs within three epochs, and another move can be made. `Judge`, which keeps two from signing, is untouched.

**The rule.**

1. f + 1 handovers of this epoch stand for the successors' proofs.
2. A member waits for the leanXMSS key only while the former committee signs, and the newcomer is not retired. One that cannot pass its start check goes first. A member counts as not signing if it has handed over, has no link, or has failed the validator's last attestation. With no handover among those, that must last into the second epoch after.
3. A leaver cannot check the newcomer's coin keys, so it never goes first on a proof.
4. A newcomer does without a retired member's word.

`model/waiting` searches 1.7 million states. Each option below is a control there, with the shortest run that breaks it.

| Option | What breaks it |
|---|---|
| Each member checks the proofs itself | One member is dead, and the leaver cannot call the newcomer |
| The leaver may lead, and rule 2 mends the rest | A liar withholds its coin key, the leaver stops, and the new committee has two that can sign |
| Never count a leaver's handover | A leaver on v0.4.0 hands over alone beside a dead member, and the two others wait for ever |
| Count only links | The faulty member keeps its link, and signs nothing |
| Follow any one handover | One liar makes all hand over to a newcomer that it has starved |
| A member waits though it cannot pass its start check | [C3404](../bugs/C3404.md) |

So a leaver's handover is no evidence that the newcomer is ready, and alone it ends no wait. But it does count as a member that has stopped.

**Wrong guesses.** The first model had no restarts, and passed a rule that the drawn test broke at once. The second form believed three slots of silence. By reading, one late vote beside a dead member would then have ended a wait for a table that was hours away. The third counted silence only beside a handover, and the model broke it: a leaver that has restarted, and cannot call the newcomer, can neither sign nor hand over. We also meant to waive the coin keys when a member that stays is retired. It is simpler, and leaves three that can sign, if the newcomer stops waiting for that member.

**Not chosen.** A time limit on the wait: a table can take hours on a slow link. To let f + 1 handovers stand for the 2f final words too: a handover does not sign the record, and with calls over the links the words do come.
New frames for words, proofs and handovers: a tunnel serves every question, the newcomer's included, and v0.4.0 answers it.

**What is left.** If an honest member has stopped early, a liar among those that stay is needed by both committees, until the pool replaces it. The model allows that, and checks that the replacement ends it.
