# Rehearsing the duties with no key

## The problem

Only Prysm and geth have run with us, and no real node has run Gloas. `doctor` checked sync, events and the clock, so an
operator's first test of its client with a block was a real proposal. 600 operators can test the clients that we cannot run,
if they can do so with no stake.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Whose requests | a second, simple client; or the duties' own | the duties' own: `questionFor`, its parsers, `Fits` and `dutySource`. A second client would pass where ours fails |
| A block with no key | a throwaway key's reveal; `skip_randao_verification` | the flag, with no value and the point at infinity. Lighthouse, Nimbus and Grandine refuse a value. Prysm 7.1.6 heeds only `true`, but checks no reveal, and nor does Teku |
| The next fork | ask for the fork's first slot; ask in the present slot | the present slot. A node would otherwise advance its state by weeks. Any refusal but 404, 405 or 501 shows that the route exists |
| The result | a step of the pool; a file that the operator reads | a file, `rehearsal.json`, since the operator may be stopped. It counts while the nodes' names are the same |

**A rehearsal can harm the operator beside it.** Prysm keeps a slot's first attestation data, and a node may keep its first
block. So votes are asked for only once they are past due, and the block in a stranger's slot. On a test network whose
proposers are all ours, no block is tried until the operator is stopped. Another client's proposals on the same node cannot
be known, and the manual says so.

**The default fee recipient** is whom a stranger's block pays. Under Gloas that may be the stranger's own preference, so it
takes the pool's address, or one address three times in a row.

## Wrong guesses

- The first rule of time allowed a request 3/8 of its duty's window, as if the submission took as long. Real Prysm on three
  busy cores took 245 to 597 ms for a sync contribution and 2 ms for a list, and failed twice in four runs with slots of 3 s.
  The submission now counts as the node's quickest answer, and a slow node gets a second try.
- A stopped operator's own slot seemed as good as a stranger's. But the node still knows that validator's recipient, and the
  doctor would have called a wrong default right.
- A payload vote of an unknown client needs the event stream's notes, which the doctor has not. It is only decoded.

## On real Prysm 7.1.6 and geth

With no key, it decoded a block, attestation data, an aggregate, the head, a contribution and each list. It named the node's
default recipient, a builder's closed port, and a proxy that held answers for 600 ms. With Gloas in that node's schedule, it
said that the node lacks the fork, for want of three routes. That is right, and the schedule alone would have passed it.

With the present rule of time, `devnet interop` was run twice at 8c60a86d, on a machine whose load average was 90 to 580. In the first, the real chain had no block by slot 4, and the run ended there.
In the second the rehearsal passed, and named the wrong default recipient. That run still **failed**: 330 of 336 attestations and 119 of 124 blocks, with misses around slots 7 and 40. We suspect stalls of the machine, and did not trace them.

## Commands beside Grandine

Grandine is optimistic while it executes each payload. An operator knows from the events that only that payload is in doubt,
but a command follows no events, and failed in that part of each slot.

| Option | |
|---|---|
| Take an optimistic answer if the head is of the present slot | A node whose execution client is down looks the same |
| Follow the events | up to a slot's wait at each start |
| **Wait until the node is no longer optimistic, and ask again** | No optimistic answer is ever taken. A node that stays optimistic costs up to a slot, once |
