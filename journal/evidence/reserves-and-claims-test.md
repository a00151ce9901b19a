# Records written ahead, reserve leaves, claims and reservations, on real processes

A model that wrote none of these rules read them, and tried them on loopback, on four shared cores, from 95a89c2b to e6a1f433. The drivers are in [cases/reserves-and-claims](cases/reserves-and-claims/) at `9c2a9575`.
**It found no hole.** No run gave a slashable pair, a partial with no durable record, two signatures at a leaf, or a key with two committees.

## Records written ahead

| Tried | Result |
|---|---|
| `drawn.py ahead`, two runs, one with a liar: 70 faults around a slot's start and its vote. Those were power cuts, full and slow disks, killed workers and baits | 34 stores that were read after a kill covered all 2,191 partials that had left. All 599 possible duties landed |
| In virtual time, in a test that was not kept, a machine whose clock and node are a day ahead, and whose source stands still. A record of tomorrow would end its attestations until then | It writes no plan, and so no record: it has no view of such a start. The start check is all that prevents this, where a committee's decision used to be needed too |
| By reading: a rewrite, a failed write, a limit, an adoption or an import's watermark between the record and the vote | The vote skips its write only if the merged entry is the very one that went ahead, and each rewrite forgets those |

An unsigned record can raise an exported history by the slot's own vote, which only forbids more. It also keeps a member that restarts from a plan that the others have moved to a later slot of that epoch.
It is a second guard beside the start slot, and so hid a planted bug from one test: see [the changed tests](changed-tests-at-full-size.md).

## Reserve leaves

`TestThreeGuardsBesideALiarSignOnceAtALeaf` walks three real guards through empty disks, stalls, loans and late words, beside a liar that pledges, certifies and shares whatever helps. 60,000 walks gave no second signature, and CI makes 5,000.
Those catch four of five planted bugs: one certificate, three shares, a certificate from before the start, and a share that ends no pledge of its slot. A member that signs for an earlier slot after its pledge escaped 4,000 walks.

`drawn.py` finished ten runs under Izar: seven of this release, two in which each start was of it or of defaf691 by chance, and one that upgraded from v0.3.1. Pairs of members came back with old or empty disks.

- Only three runs signed at a reserve, all with honest members of this release alone. The lab's liar gives no word on leaves, so beside it no start regains one.
- In one run, a member signed two builder auths at each of two leaves. It had been alone in the first uses, lost its disk, and had the word of all three others. [That rule](../decisions/regained-leaves.md) allows it, and the driver now does too.
- The audit failed six runs on liveness. In five, the shared disk stood still for over a second in the first slots, and the misses that we traced lie there. In the sixth the pool owed every block and had missed them, so no start got a view. We ended two more such runs early, and v0.3.1's own devnet could not finish a third.
- 8% to 30% of the possible duties were lost in the runs in which the pool owed half of the blocks. Most are the blocks of [M1160](../bugs/M1160.md): these draws restart members far more often than once in a period.

In virtual time, `moves_test.go.txt` moved a seat while the keys had reserves, and pairs of operators lost their stores around the handover and after it. In 12 of 18 draws the leaver had no execution node. The audit found no misused leaf, and we did not count the reserves that signed.

## Claims

| `claims.py` | Result |
|---|---|
| `lost`: two of four members are dead. The owner tries `stop`, `discard`, `cancel` and `resume`, each followed by an import elsewhere with `--risk-slashing` | Each import is refused. Once the members are back, the stop releases the claim, and the keys attest in the second pool |
| `race`: two pools import the same keys at once, with the flag | One has them, and the other's members have no seat |
| `stake`: all members and the pool's folder are gone | The chain queues both consolidations. The target must have the keys' withdrawal address: any other is refused |
| `left_out`: a takeover on v0.2.0 drops an import, and v0.3.1 migrates. Its holders do sign on | The import is refused beside four, three and two holders of v0.3.1, and names them. Beside one it passes, and nobody is slashed, though the holders' node has other heads |
| `newcomer`: an operator of v0.3.1, running or down | A log of version 2 refuses it until it has upgraded. `pool upgrade` refuses beside an admitted one |

## Reservations, and peers of v0.3.1

A reservation outlasted a kill of the worker and one of the keeper, and ended with a stop. A member of v0.3.1 heard no meanwhile. A damaged file ends the reservation, with a warning.
With five of ten operators behind NAT, guests and forwarders upgraded from v0.3.1 in turn, and all 624 duties landed.

## Only read

- The fork that f + 1 fellows lack. Liars need an honest member that lacks it, or whose last word said so. That is over f faults.
- A stopped import's dropped share. Only the whole key proves that stop.
- The damping after a stall. A question about a start still gets a clock, and a clock that has moved is still told. Answers go by the start's nonce, so pacing can only delay a pass.
- The lowest sources by place, and the recipes that reconcile partials.

## Not reached

A reserve beside a liar, an earlier release or a move, on real processes. A resumed snapshot. Forwarders' claims on real processes. A rewrite of the log within a slot, and records of two pools, on real processes. `pool free`, a reorg or an uncertified stop before a second import, and a members' claim. An admission that waits while the log is raised.
