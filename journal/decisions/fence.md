# The fence, the catch-up and the clock

**2027-01-04 · commit 2d07075 · replaced by [epoch-plan](epoch-plan.md) and [time](time.md)**

**Result:** A starting operator assumes that it has signed all that it could have, until its peers show otherwise, and signs only in a slot that its beacon node has reached. Six wrong beliefs about clocks each got test validators slashed on the way to that rule.

**Problem.** One restored disk and f Byzantine members are enough to slash a validator. The rule that prevents it was settled before any code, and
[safety.md](../../docs/safety.md) states it. A starting operator puts up a *fence*: it assumes that it has signed all that it could have by now. In the *catch-up* it asks the other
members what they have signed, and lowers the fence by their answers. What was open is when to ask, when to stop asking, and how an operator can know that its clock is wrong.
The counts below are worked out for 600 operators with 510 peers each, not measured.

**When to ask.**

| Option | What is wrong with it |
|---|---|
| when the fence blocks a duty that has come up | cheapest, but by then a member may be down. With n = 4 all three answers are needed, so a duty that counts as eligible is missed |
| every slot while the fence blocks any validator | a validator that really did attest while we were down stays blocked to the epoch's end. With 96 restarts an epoch, as in storm.yaml, that is about 48,000 frames a slot, on top of 80,000 for the duties |
| at each deadline, until 2f + 1 peers have given a final answer | a Byzantine member's final answer counted, so a member that came back was never asked (`late-answer.yaml`) |
| **at each deadline, ask the peers whose answer keeps the fence up, until f + 1 of them say that their answer is final** | an answer says whether its sender is itself behind a fence. If f + 1 peers that are not behind one answer "high", the validator really has attested |

Asking at the deadline keeps the traffic out of the slot's peak, and is the first moment at which anyone may answer.

**The answers are not written to the slashing store.** A Byzantine member can answer as high as our own fence. In memory that answer ends with the next start;
on disk it would block the validator for as long as the chain does not finalise, even after a person has vouched.

**Vouching talks to the running process.** With `splitkey vouch` a person states that the disk is current, which drops the fence. The first idea was a marker file that the next start consumes. A backup taken in between
would restore the marker along with the old disk, which is exactly the case that the fence is for.

**Knowing that the clock is wrong.** Heartbeats cost too much, so every frame carries its sender's time, in 6 bytes. Delay only makes
a stamp look older. A stamp from the future therefore proves a disagreement, and one from the past proves nothing: a slow peer, or our own
pause, looks the same. Only after such a stamp does the operator measure a round trip, after the deadline (`TestSlowLinksAreNotAWrongClock`).

"Most peers" was first counted by head. That is unsafe for liveness: an operator that sits with the same two honest members and a
different Byzantine member in each of ten committees has a majority of Byzantine members. Peers count by shared seats, of which Byzantine members hold at most a third.

**A clock that comes back.** After a jump back, the old fence stays where it was, in what is now the future, until the beacon node and most
peers agree with the new clock. The fence then moves to the slot of the jump, not of the agreement, since nothing was signed in between.
Two things had to follow. Duties are forgotten only when the *beacon node* has passed them, or a clock that ran ahead would return
to an empty list. And an operator does not answer while its own clock is in doubt, because an answer closes the asker's slot for good.

**What we got wrong about clocks.** The rule itself survived the model, the simulation and the review unchanged. Every hole was in what
"now" means, and each of these got validators of a test slashed with no Byzantine member at all ([review.md](../evidence/review.md)):

| We believed | Until |
|---|---|
| peers agreeing with our clock shows that it is right | all clocks ran ahead together, signed a slot early, came back, and then lost their disks |
| then: it is enough to doubt a clock that stepped forward, until a block confirms the new time | the step was under a slot, or the process was started under the fast clock and saw no step |
| the beacon node's head shows which slot it is | a lagging head agreed with a clock that had gone back, and the fence came down into the past |
| with the beacon node down at the start, our clock at the start will do | that clock was slow |
| a clock that agrees with the beacon node now was right when the fence went up | a slow clock had merely reached the node's slot by now, and the fence came down to the slot that the slow clock had shown before |
| with no jump seen, the wall clock will do to time the wait for the beacon node | four steps, each too small to count as a jump, added up |

Two attempts to track how far ahead a clock might be were replaced by one rule with no history: **vote, and answer a catch-up, only in a slot that the
beacon node says has begun.** The slot's block says so for free. A proposal, or an attestation with no block, costs one more request.
Likewise one bound now serves every start and every lowering: the end of the slot that the node names, less the monotonic time since the fence went up.
Since `58fae35` that time is read from a clock that is never slewed.

**A real rollback hazard, by accident.** During a run of storm.yaml the virtual machine under it was frozen and resumed three times, for 8, 8 and 41 s.
Every operator that was up saw its clock step, fenced itself, and found nobody unfenced to ask. Nothing was slashable, proposals resumed in the next slot, and no attestation
landed for the remaining 11 slots of the epoch: exit 1, with 67% of eligible duties. That is the fence's price when everyone is hit at once, and the right answer.
