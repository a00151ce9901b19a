# How a pool sees itself

**2027-01-05 · commit daa219af · holds**

**Result:** `splitkey pool serve` and `pool status` share one judge. On whole operators in virtual time, both are right two slots after each fault that we tried.
On a chain of Prysm, every epoch's votes and blocks are those that the blocks themselves show. [The guide](../../docs/pool.md#watch-the-pool) has the rules.

**Problem.** With every beacon node down, `pool status` printed "62 of 62 validators can sign", and exited 0. It asked who holds a share, and never whether that operator could sign.

## Choices

Only the chosen designs were built. The reasons against the others are arithmetic, and no measurement.

| Question | Chosen | Not chosen |
|---|---|---|
| How to ask 600 operators | a goroutine and a kept connection for each, asked three times a slot | a command's rounds. Each round waits for its slowest operator, so one liar could hold the whole page up for several times 15 s |
| How to learn of shares | the operator says whether anything has changed, and only then gets a survey | a survey in every slot, which is some 200,000 answers |
| What an operator says | the names of its problems, and lists of ids | its own sentences. Anybody with the pool's definition may ask, and a liar's text would reach the page |
| Where votes come from | the node's rewards, one request an epoch. They come two epochs late, so the page says how old they are | the blocks' attestations. They come within a slot, but need every committee of the chain. `devnet interop` does it that way, as the check |
| How to see a slashing soon | in each slot, ask only for the validators that are exiting or slashed | read all accounts in each slot, which is about 20 MB |

**A broken link counts.** Four ready members with one broken link still sign, but stop if either of the other two fails. A count of ready members would call that safe.
So the judge looks for a threshold of members that each hear a threshold. The test cuts a link, sees duties land, kills a third member, and sees none land.

**An absence is only a doubt.** In a large pool two members share an attestation every few minutes, so "absent from the last one" may be old news.
Such a member is not counted on, but cannot make a validator `stopped`.

## What failed

- **Hanging beacon nodes took up to 2.5 slots to show.** An operator raises `no_beacon_node` only after a whole slot with no answer, and the pool needs half a slot more.
  It now tells the pool once a third of a slot has passed with no answer.
- **On the real chain, the page said "9 of 56 validators cannot sign" for a second, while all 336 votes landed.** Two healthy operators also showed several times as having no beacon node, for a second each.
  Those two have two nodes each. The likely cause: on a busy machine each node can answer some question later than the other, and the status then found none usable.
  The simulated nodes never do that. A node that was merely overtaken now counts as usable. The next run changed its verdict only for the two kills, but its machine was less busy too.
- **Blocks seemed missed that were not.** A slot whose block has another proposer was counted against us. It now counts for nothing, since a reorganisation can take a duty away.
- **A wrong guess:** that the lab's `silent` liar would test a member that says "ready" and does nothing. It stalls the pool's greeting too, so it is merely silent. The test now mutes an operator's links.

## What was run

| Run | Result |
|---|---|
| `devnet interop`, twice, with Prysm v7.1.6 | 280 votes of five epochs, all included, with 272 and 273 right heads; 118 and 112 blocks. Each epoch's counts, and all 56 statuses and balances, are the node's. No vote or block was missed, so only the simulated chain has shown missed votes |
| 40,000 validators on 100 real operators, with the service, on one machine of 8 cores; one run, at about `c6e830ca` | the first report came 4.5 s after the start. The service then used a tenth of a core and at most 769 MiB, and answered in under 3 ms. `pool status` took 5.3 s. The first epoch had 17 missed votes, by the service and by the chain |
| the faults of that run, with 12 s slots | all stopped validators showed 0.5 slots after two kills, 1.5 after two pauses, and 1.7 after three beacon nodes hung. All were `safe` again 0.9 to 2.7 slots after a fault ended. For one report after the kills, the two dead showed as cut off |
| a real older build as one member of four, by hand | `too_old` until its fellows had seen it attest, and then a note with its release |

**Not run:** any node but Prysm; a chain that does not finalise, but for one unit test; 600 real operators. The page's test with 600 operators has made-up facts.

## A page that flapped

The case "a member lacks shares" failed 5 runs of 20. Whenever a validator attested for which the member had no share, its fellows called it absent. All of its other validators then showed as one failure from stopping, until the next attestation.
The test had passed only by the moment at which it looked. A missing share now explains the absence, and the unchanged test passed 24 runs of 24.

The price is that a liar which reports one missing share is not called absent from its other seats. The page still names that liar. Fellows that said which validator was missed would close the gap.
