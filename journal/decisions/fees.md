# Fees: a leader's bid above a floor

**2027-01-05 · commit 4d4d683 · holds, except against a leader whose block fails only in execution**

**Result:** With f liars in every committee, 3,168 of 3,168 blocks landed. None paid anybody else, and the pool earned 99.87% or more of what the median honest member was offered. Before, 95.35% landed, and the pool earned 83.94%.
Taking the best bid that any member saw would earn 0.9% more. We chose the floor, since one liar could spoil every slot under the other rule.

[docs/gloas.md](../../docs/architecture.md#blocks) has the rules.

## The problem

A Gloas bid names whom it pays, so the members can check the fee recipient. That is not enough.
A leader can have its own builder bid a hundredth of the slot's worth, or promise a payment that the chain does not enforce.
It can also forge a bid, and so lose the slot. [The lab's liar](gloas-in-the-lab.md) does all of these.

## Two designs

Both have each member report its node's offer, and both check a bid's signature and stake.

- **The floor.** The leader proposes its own block. A member objects if over f offers beat that block by over 3%.
- **The best bid.** Every member also sends its block to all. The leader waits for them, and proposes the best. It was built in `0e094f8`, and removed in `4061d80`.

Each row is `scenarios/take-fees.yaml` in virtual time, on seeds 1 to 3: 1,056 proposals each, in committees of 4 and 7.
The build was `8c5a3c0`, with `0e094f8` applied for the best bid. Earnings are a share of the median honest member's offer. Times are from the slot's start, and include 300 ms of building.

    go test ./internal/lab/virtual -run TakesTheFees -v -fees-load 'seed: 1, events: [], bid_spread: 0.25'

| Liars | Bids differ by up to | Design | Earned, % | p50, ms | p99, ms | Blocks missed |
|---|---|---|---|---|---|---|
| none | 5% | floor | 99.87 to 99.88 | 490 to 491 | 555 to 561 | 0 |
| | | best bid | 100.75 to 100.81 | 511 to 513 | 648 to 649 | 0 |
| none | 25% | floor | 101.96 to 102.23 | 491 to 494 | 682 to 709 | 0 |
| | | best bid | 103.92 to 104.27 | 512 to 513 | 648 to 649 | 0 |
| f | 5% | floor | 99.79 to 100.05 | 499 to 503 | 598 to 634 | 0 |
| | | best bid | 100.35 to 100.55 | 650 to 654 | 659 to 660 | 0 |

The best bid earns 0.9 points more, or 2 where the nodes see very different bids. It takes 20 ms longer, or 150 ms if a member shows no block.
Of the runs with liars, one of the floor's and all of the best bid's failed the audit, for the invalid payloads that are described below.

The table does not hold the reason for our choice. A member cannot check another's state root.
Under the best bid, a liar can copy the best bid into an invalid block, and an honest leader then proposes it. Under the floor, the liar must lead to do that.
**We argued this, and did not run it:** the lab's chain checks no state root.

## The floor's rules

A block that fails the floor is hearsay, and never invalid. Members hear different offers, and all must still sign what is decided.
Liars that report too much cannot bar the best honest offer, since they are only f. Liars that report too little cannot lower the floor under the median honest offer, less 3%.

Three things failed on the way.

- **Rounds ran out.** No node can list the builders in the fork's first slot. Members refused every bid as unchecked, used up all 16 rounds, and lost the block.
  An unchecked bid now passes from round 2f + 2. That lets a liar's forged bid pass too, if the liar leads just then. So a signature by a key in the policy also counts as a check.
- **Every block could be barred.** One honest bid and a liar's report bar self-built blocks, and two richer self-built blocks bar that bid. We found this by reading. From round 2f + 2, the bid passes.
- **Invalid payloads.** In a slot with no bid, the liar proposed a payload with a false block hash. The block landed, and its envelope was refused.
  Only 95 to 98% of the envelopes landed in five runs of nine, and those failed the audit. They met every figure for blocks and earnings, so we saw it late.

| For invalid payloads | |
|---|---|
| Compute the payload's block hash | We have no sample of the fork's execution header, and a wrong formula would refuse every honest payload. A false state root would do the same harm |
| **Pass over a leader that has proposed a block with a flaw that we can see** | A few lines, and a mistake costs one round change. It does not stop a liar that shows no such flaw |

The lab's liar is now passed over after its first few slots. So the table above, which was made before that rule, is the harder test of the floor.

| Seed, at `4d4d683` | Landed | Earned, % | Paid somebody else | Audit |
|---|---|---|---|---|
| 1 | 1,056 of 1,056 | 99.91 | 0 | passed |
| 2 | 1,056 of 1,056 | 99.87 | 0 | passed |
| 3 | 1,056 of 1,056 | 100.00 | 0 | passed |

One commit earlier, before the policy's keys counted as a check, seeds 1 to 6 passed the audit and missed one block in all.

**Those runs no longer test the floor.** We saw that when a planted bug survived: with no floor at all, 96 slots of the scenario still earned 99.08%.
So at `d0c16f4` we ran a patient liar, which is never passed over. It uses only the four thefts that are valid, low bids (1, 2, 3 and 8 of `thefts` in `lab/adversary/fees.go`, counted from 0).

| Patient liar | Landed | Earned, % | Audit |
|---|---|---|---|
| seeds 11, 12 and 13 | 3,168 of 3,168 | 100.78, 100.36, 101.01 | passed |
| seed 11, with no floor | 1,056 of 1,056 | 87.28 | failed |

That liar was an edit by hand, and no scenario has it. A unit test now catches the planted bug.

## The delay

Each cell is one run of 528 proposals, at `4d4d683`, on three continents with round trips of up to 200 ms. Nodes take 600 ms to build. A block is due at 3 s.

    go test ./internal/lab/virtual -run TakesTheFees -v -fees-load 'block_delay_ms: 1000, slots: 528, build_ms: 600,
        network: {rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]], jitter_ms: 10}'

| Delay, ms | No fault: missed, and p99 in ms | f dead | f liars |
|---|---|---|---|
| 0 | 0, 943 | 0, 1,214 | 0, 1,100 |
| 500 | 0, 1,444 | 0, 1,711 | 0, 1,571 |
| 1,000 | 0, 1,942 | 0, 2,212 | 0, 2,103 |
| 1,500 | 0, 2,441 | **3**, 2,715 | 0, 2,601 |

The longest delay, with f members dead, landed 99.4% and so fails the test's 99.5%. Every node here takes the same time to build. Real nodes vary, and would miss more.

The lab's bids rise by whatever the scenario says, so these runs say nothing of the gain. One missed block in a hundred costs as much as bids that are 1% lower.
The lab also counts a block at 2.9 s as landed. A real network must still carry that block to the attesters by 3 s. So the delay is off by default.

## Large envelopes

A self-built block of 6 blobs lost 8 of 16 envelopes when its builder was killed as it published the block.
The first cure had each member wait for half of the remaining time (`0376c5d`). That also delays a block whose bulk can never come in time.
Now the leader waits longer before its [go-ahead](bulk.md), and only if it expects a copy to be whole by then.

    go test ./internal/lab/virtual -run Outlives -v -envelope-load 'slots: 32, blobs: 6'

| With 6 blobs and 4 members, on three continents | Envelopes, with the builder killed | p50 and slowest of 32 blocks, with no fault |
|---|---|---|
| the go-ahead as for any block | 8 of 16 | 591 and 752 ms |
| the longer wait | 16 of 16 | 699 and 1,319 ms |

With 21 blobs, and with 7 members, 16 of 16 landed too. These links have no limit on their rate. On a thin uplink the leader gives the go-ahead as before.

## Wrong guesses

- That the rise of "fenced" refusals in the seeds from 9,000,000,000, from 286 to 57,507, had to do with Gloas. Seed 11 of the range alone had 10,002, for two duties.
  The signer takes up a new generation at once, and the engine only between slots. The engine saw the old generation's plan, and repeated its request until the deadline.
  Nothing was signed wrongly, but a real operator would have spun for seconds. A request is now repeated once. The range's first 1,000 seeds have 913 such refusals, and all pass.
