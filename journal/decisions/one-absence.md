# A worker that nobody hears is as absent as one that hangs

**Problem.** A start, [the keeper's absence](absence.md) and a sign of a snapshot each ended other rights, and being cut off ended none. Testers got validators slashed by a quick failover ([S3000](../bugs/S3000.md)) and by one during a cut ([S3001](../bugs/S3001.md)).

**Decision.** A copy signs only in a slot that begins after its launch. So it is enough that a process is heard as each slot begins, and the rule is the tenth of [package recovery](../../internal/core/recovery/doc.go). A cut reaches the keeper as the absence that a hang is, so both end the same proofs and passes. `Machine.endRights` ends the noted leaves by the same two counts.

Links carry nothing while no duty is due, so the contact needs a frame of its own: a hail to the peer that was quickest, and after 250 ms to one committee after another. The answer leaves from the link's goroutine, so one operator's load makes no other absent.

| What counts as a contact | Result |
|---|---|
| Any node's or peer's word, with three slots of silence allowed (a tester's trial) | By reading, it misses a site whose own node answers, a worker that waits for its first node, and a cut within one epoch. Testers showed all three on the old program |
| Our node, or a peer with no node | The controls `nodeIsEnough` and `peerIsEnough` sign twice |
| A fresh block | Not built. A cut of the operator's port alone would go unnoticed |
| 2f members of a committee | Not built. A restart beside a dead member would make the healthy two absent, and an even partition all four |
| A peer, and our node or that peer's, within 2 s | Built first. The 86 fault scenarios landed 9,897 of 10,339 possible duties, against 9,935. Three scenarios failed: `own-blocks` (20 of 40), `back-long-before-the-beacon` (17 of 25) and `cut-off-then-restart` (163 of 387) |
| The same, with two slots of grace if our node answers, and no node needed by a whole committee | Built next. Those three pass unchanged. With one slot, `found/lagging-node-plans-alone` landed 167 of 207. But slow nodes and blips of 3 s cost epochs: [M3010](../bugs/M3010.md) |
| 2f members need no node at all | Not built. It is the site of quick-failback-votes-twice |
| **The same as before, but a contact within its own slot costs that slot at most, and nothing if 2f members have answered** | Taken |

[S3003](../bugs/S3003.md) has what each step leaves open. The three scenarios ask only for what the scenario format promises, and the last has a cut of one member. To be strict instead, set `grace` to zero in `expectContactIn`, and `inSlot` to false, and let no answer be `Enough` without a node.

For the hang, the credit of two seconds is simply dropped. The rival, that no unproven start owns an epoch which begins within two seconds, fails both `restart-in-last-slot` scenarios and binds no copy of an earlier release.

**Wrong guesses.**

- The first form unplaced an absent process. A lone operator would then have blamed its clock, so it stays placed, and only takes no frame.
- A start at the return is not enough. A process whose node answers has by then written a plan, and finds it. So it must write none.
- Each epoch first waited for its contact, which put 100 to 350 ms on its first attestations in a distant committee. With the grace, that wait guards nothing.
- The first form hailed three peers in each slot, which made 39 frames for a duty in the budget's test. One peer makes 31.

[The evidence](../evidence/absences.md) has the costs.
