# M20: A committee that restarts can wait for its clearing with no member down

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). A start is cleared by the views of the member and 2f of its fellows, and needs no other operator. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.

**How it showed.** [The fifth check](../evidence/fifth-check.md) restarted a committee after a takeover. All four members then ran, the chain finalised, and the validator signed nothing until a person ran `pool refresh`.
In virtual time, two of four restarts with intact disks in the takeover's epoch are enough. Two restarts while over f witnesses are down do the same, until the witnesses return.
With 5 of 13 witnesses dead, `scenarios/bench/witnesses-away.yaml` lands 396 of 1,044 possible duties, where c99aaf23 landed all. That was measured with real processes with and without the rule below, and is the same. Breaks P4, P9, P15, P16 and P50 of [the promises](../evidence/promises.md).

**Cause.** A takeover may have dropped a watermark, so it puts every earlier share in doubt. Only 2f + 1 other members that plan end a doubt, or stand in for the witnesses, and two uncleared members of four leave only two.

**Lost logs.** A witness that knows of a loss counts as away. Two of four that lose their logs at once cannot catch up without the guardian's `pool gone`. If they are members too, their committee stops until then, where 943b0e31 signed on.
To count them once all witnesses answer would leave an entry with one holder, who may be the liar. `TestTwoLostLogsStopNoCommittee` is marked as expected to fail.
One lost log beside a dead witness does the same, as after a restore from the vault alone: [the tenth check](../evidence/tenth-check.md) saw all 8 validators of a pool of four stop, and none with 943b0e31.
There `pool gone` must name the dead witness. `TestALostLogBesideADeadWitnessStopsNoCommittee` is marked too.

**What was tried for the takeover.** In 3a9934b6, a member that was cleared while its log had a takeover said so in its vault, and that takeover then raised no doubt.
That ended the wait, and held in the model, which assumes that f + 1 old witnesses have heard of a takeover or are silent. A takeover needs no word of theirs, and without it the rule got validators slashed: [S48](S48.md). So it was taken out again.

**What was tried without witnesses.** Each of these rules would make something slashable that is not so now.

| Rule | Why not |
|---|---|
| Two fellows that have run without a break clear a member | One of them may lie, and the other may have been cut off from the handover. `twins.go` finds that world, with one restart beside a dead member, and with two beside none |
| All 3f + 1 members answer | The second of those twins has all four answering. It has no twin only if nobody lies, and no snapshot is resumed |
| Fellows pass their clearing on at once, in the start epoch | They may yet hand over, and complete an earlier image's certificate: the control `fellowsAtOnce` |
| 2f witnesses will do | The control `fewAnswers` of `asking.go` |

The twins rule out every other rule that goes by what the members hold, as long as a handover can be quicker than a restart.

**The last lead.** Make handovers slow. A cleared member that misses the witnesses could promise, on its disk, to hand nothing over for an epoch or two, and a start in that time would need nobody.
The promise must bind images that lack it. So no member could hand over for as long after any start or pause, and a dead member could not be replaced meanwhile.
It would not help after a longer absence, or in the marked test, where the witnesses die as the members restart.
It is in the model now. It is safe in 3,000 walks, but only with the wait after every start, and it breaks `pool_can_finish`.
So it was not built. A member that restarts or stalls once in two epochs could never hand over. A member that restarts during a resharing could not finish it, which is what [M45](M45.md) needs.
And an earlier release keeps no such wait, so a folder that is started with one for a moment breaks the promise.

**It is not safe either.** The walks had no snapshots. With one that no clock shows (`resumes`), the search breaks `no_overlap` in seven steps, beside one liar:
A hands over. B promises, goes back to a snapshot from a moment before, and hands over too. In the next epoch B starts from the image that has the promise, and signs with C and the liar beside the successors.
Today that snapshot changes nothing, and the witnesses show B the watermark. To be safe, a member would have to wait two epochs before every handover, and not only after a start.

**Tests.** Marked as expected to fail: `TestTwoRestartsAfterATakeoverNeedNoPerson` and `TestTwoRestartsStopNoCommitteeWhileTheWitnessesAreDown` (`internal/lab/virtual`).

**Attacked.** By running: S48. To note a takeover only once 2f + 1 old witnesses have it would narrow that to a loss of over f of their logs, which the doubt survives for these images. So it was not built.
