# Storm after the third edition

**2027-01-05 · commit 2340658 · holds**

**Result:** Storm is as fast as at `cfc4093`, but costs the operators 15 to 20% more CPU. That misses the limit of 10%.
The largest cause that we found is one request for reports to every peer, in the epoch after a start. We have not won that CPU back.

## The runs

Six alternated full-length runs of storm.yaml on 32 cores. All exited 0, with every eligible duty landed.

| Seed | Commit | Stressed p99, ms | Operators' CPU, s | The host kept the processors waiting, s |
|---|---|---|---|---|
| 550101 | `cfc4093` | 804 | 782.6 | 62 |
| | `a2c034e` | 852 | 896.2 | 60 |
| 550102 | `cfc4093` | 954 | 787.7 | 85 |
| | `a2c034e` | 786 | 911.7 | 33 |
| 550103 | `cfc4093` | 803 | 725.9 | 24 |
| | `a2c034e` | 825 | 869.0 | 58 |

The pairs' ratios are 1.145, 1.157 and 1.197. That is 190 to 240 ms more for each operator in a run.

## Where it goes

We ran small storms side by side, with storm's network and 300 seats for each operator, keys from a dealer and no partials recorded.
Each figure is from one run on a busy machine, where [equal networks have differed by 7%](../decisions/cost-of-a-message.md#how-it-was-measured). Trust the counts more than the seconds.

**Reports.** After a start, a member asks for reports in each epoch until a plan has set its [lowest source](../decisions/lowest-source.md).
All of storm's operators start just before slot 0, so in that slot each asks all its peers. With 60 operators and 6 slots of 12 s:

| Build | Requests for reports | Operators' CPU, s |
|---|---|---|
| `cfc4093` | not counted | 13.2 |
| `76e54db` | 3,483, of them 3,062 in slot 0 | 15.0 |
| the same, made to ask again in every slot | 12,124 | 18.4 |
| the same, made to ask only once a validator's planned slot has passed | 6 | 14.3 |

So a request and its answer cost 0.22 to 0.39 ms. Storm's operators have about 510 peers, which makes 110 to 200 ms each.
That is an estimate: we did not run these builds at full size. The cost comes with a start, so an operator that keeps running and signing does not pay it again.

**Headers.** [Counting right votes](../decisions/right-votes.md) takes one request for each block. In four slots, one traced operator sent 27 requests to its node, where it had sent 23.
The four new ones were all for headers. It asked for attestation data, and for the node's state, once a slot as before.

With 60 operators and a whole epoch of 6 s slots:

| Build | Operators' CPU, s | The chain's CPU, s |
|---|---|---|
| `cfc4093` | 58.1 | 7.16 |
| `2340658` | 60.3 | 7.98 |
| the same, with no requests for headers | 60.5 | 7.58 |
| with no headers, and asking for reports only after the planned slot | 58.9 | 7.47 |

With a tenth of the peers, the rise is 4%. The headers explain half of the chain's rise. Their cost to the operators is lost in the noise.

## What we changed, and what we did not

- **Changed:** an answer with reports looks up the committees that we share with the asker (`2340658`). It used to scan all of ours.
  The gain is too small to show in these runs: making the answer was 6% of an exchange in the profile. Most of the rest is the two frames.
- **Not changed:** asking only after the planned slot. It removes nearly all the requests, since a signature sets the lowest source anyway, and safety does not rest on the asking.
  But `TestAfterAStartReportsAreAskedForInEachEpochUntilAPlanIsUsed` fails with it, and with reason. A member that restarts in the meantime may report a higher source, and so keep ours from falling.
  It is the next thing to try, once the simulation has shown how many duties that would cost.

**Wrong guess.** The chain's CPU had risen too, so we suspected requests to the beacon node. A storm of 30 operators showed a rise of only 6%, which pointed to a cost for each peer.
