# Every duty in one pipeline

**2027-01-04 · commit 30c8510 · holds**

**Result:** Seven more kinds of duty run through the same engine, which takes a full-size run from 5.2 to 19.6 ms of CPU for each attestation or block. All of them landed, but a Byzantine leader that forges can spoil aggregates: 8 of 288 were lost.

**Problem.** The engine knew attestations and blocks, with one deadline for both. A real validator also aggregates, serves in the sync committee and registers with
builders, each at its own time. None of that can be slashed, and aggregating earns nothing. So those duties must not slow the attestation, loosen the fence, or grow a second pipeline.

**What it took.** Seven more kinds, and three ideas in the engine.

- *A window for each kind.* A duty gets its task when it opens and loses it when it is due. With the new kinds off, a slot has the same one deadline as before.
- *One more field in the name of a consensus instance.* An aggregate names its aggregator, so validators cannot share an instance for it. Only such kinds carry the field, and the old frames are the same bytes.
- *A catch-up answer closes a slot only to what is slashable.* A member that answers a [catch-up](fence.md) promises to sign nothing slashable in that slot any more. The answers go out when attestations are due, 4 s before the slot ends, and the aggregates go on.

## When to sign the selection proof

A beacon node must hear ahead that it has an aggregator, or it has no votes to add up. But only the whole selection proof says who aggregates, and the engine works on one slot at a time.

| | |
|---|---|
| In the slot itself, like the RANDAO reveal | too late to subscribe |
| The same, but subscribe for every attester | an operator with 300 seats would have its node join about ten more subnets a slot, to aggregate in one slot of three |
| A whole epoch ahead, as a plain client does | a member that restarts has lost an epoch of proofs, and the others have no reason to send theirs again |
| **Two slots ahead, and again in the slot unless it is known to be negative** | chosen |

These were reasoned, not built. The second signing costs a thirtieth more on Ethereum, and needs no new frame: a member that has just started signs for all its attesters,
and gets the others' partial signatures for just those that matter. Early selections open halfway between the attestations' deadline and the slot's end.

## What it costs

4,000 validators on 60 operators (as many seats an operator as at full size), committees of 500, 10 slots, two seeds, on a busy machine. CPU in ms for each attestation or block:

| | |
|---|---|
| attestations and blocks only | 4.5, 3.7 |
| with aggregation and the sync committee, combining a selection as soon as it has 2f + 1 partials | 10.9, 9.9 |
| **the same, but waiting for all partials** | 8.0, 6.8 |
| and with builders | 10.3, 9.9 |

Every member needs a selection's result, so each would pay a pairing for it. Nobody is waiting for an early one, though, so a member waits up to half of the time left for all n
partials, which [check each other](checking-partials.md). That halves what aggregation adds. Aggregation still adds three quarters to a duty's CPU: one more partial from each member, sent to all.

Until [its signature was kept](cpu-of-a-duty.md#a-registrations-signature-is-kept), a registration was signed afresh every epoch, which added 2 to 3 ms. Keeping the signature would save nearly all of that, but a restarted member could not get the signature back. A registration's timestamp is the
start of a span of 16 epochs, so members agree on it with no consensus and relays see it change rarely. A validator is first registered in the slot of its first attestation.

## A leader for aggregates, or none at first

Nodes often hold different votes, so we expected the round without a leader to be wasted. We built both (30ecf32 has the leader). 14 operators, a 60 ms round trip, one node in
four lacking a vote, 288 aggregates a run; p50 and p99 in ms from the opening, one run each, side by side:

| | healthy | f dead | f lying (`mixed`) |
|---|---|---|---|
| leader | 245, 879 | 228, 637 | 245, 551 |
| **none at first** | 254, 714 | 262, 858 | 259, 864 |

All landed, and the leader is a little faster under faults. We kept the leaderless first round for a reason that this table does not show. A member cannot check an aggregate's summed
signature without the keys of 500 strangers, so a Byzantine member that leads can have a false one signed. With a leader from the start that can happen whenever a Byzantine member leads, which is a quarter of the turns or more.
With no leader at first, the honest members' values must differ before the attack can begin. We changed the Byzantine member to forge whenever it led, and lost 8 of 288 aggregates. **That is 97%, under the 99% of promise 3**, and
[safety.md](../../docs/safety.md) lists this case as not promised. The Byzantine members in the tests do not forge like this. Signing the sums of f + 1 members, with no agreement at all, would close the hole at f + 1 times the signatures. It was not built.

## The largest block

Gossip carries 10 MiB. A Fulu blob takes 134 KiB with its 128 proofs, and Ethereum allows 21, which makes 12.8 MiB. Our frames ended at 12 MiB, and now end at 16, with room for 45.
`scenarios/bench/largest-blocks.yaml`, with such a block in every slot and one operator dead, landed 8 of 8 in 0.6 to 1.0 s on loopback. An operator peaked at 186 MiB. It was not run on a narrow link.

## What went wrong

- For Electra, a block passed with one proof a blob or with 128, under either fork. The query now names the fork.
- Adding the new field to every instance's name changed the adversary's random draws, and so the history of every old seed of the simulation. Only the kinds that need the field have it now. For the same reason the simulation
  has the new duties on even seeds from 1,000,000,000 only.
- Of 3,400 seeds from there, in which 63,000 of the new duties had to land, one failed. On 1000002392 a block was missed: two peers' clocks jumped, and their catch-up questions overtook the messages that announced the jump.
  A healthy member doubted its own clock for 16 ms, and so fenced the slot. No new kind is involved, and a real link keeps frames in order. It was left unfixed at the time.
  Since `4846cf0` a catch-up question no longer counts against the receiver's clock, and at `59370f2` that seed passes.

**Checked against** the signatures of a real validator client for five of the new messages, the captured sync aggregates, and Ethereum's builder domain. No real builder was run.

## At full size

`scenarios/bench/calm-all-duties.yaml` at `3e749cb`, once, with partials recorded, on a machine that other work kept at a load of 60 to 80: exit 0. All 20,016 attestations and blocks
landed (p99 674 ms), and all 320 sync messages, 664 aggregates and 43 contributions. The operators took **19.6 ms of CPU for each attestation or block**, all other duties included,
and at most 59 MiB. calm.yaml took 5.2 ms minutes before. Builders were on, so each attestation came with a selection proof and a registration. On 60 quiet operators we had seen about 10 ms.
