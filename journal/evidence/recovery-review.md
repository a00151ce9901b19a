# The review of the epoch plan and the clocks

**2027-01-04 · commit 83ffb9d · holds for that commit. [lowest-source](../decisions/lowest-source.md) and [date-header](../decisions/date-header.md) have since replaced rule 5 and the reading of clocks; [node-review](node-review.md) reviews those**

**Result:** No run got a validator slashed, and the proof holds. Three findings let an operator sign with a wrong clock although one of its nodes was right; two are fixed, and the promise was narrowed for the third. One loss of eligible duties remains.

A reviewer who had written none of it read `core/recovery`, `core/slashing`, the engine's part in recovery, the reading of the nodes' clocks, the operator's start, the handover,
`slashing export`, `vouch`, [safety.md](../../docs/safety.md), and `recovery.pml` and `clock.pml`. The reviewer then attacked the fixes. The tests are in `internal/core/recovery/attacks_test.go`.

## What was run

The scenarios were drawn at random, with committees of 4 and 7, slots of 1 to 4 s, 1 to 8 slots in an epoch, and both dialects. The machine was shared, and at times overloaded.

| Runs | Build | What they mixed | Slashable | Exit 1 |
|---|---|---|---|---|
| 130 | e43191f | kills, lost disks, pauses and clocks at the edges of epochs; no finality, bait, forks, own blocks | 0 | 12, each because no duty was eligible |
| 81 | e43191f | every clock off by 0.26 s to two epochs, either way, while every disk is lost; f liars, and bait for all | 0 | 0 |
| 92 | 5aee802 | finality that stops and resumes, short restarts, and nodes with an old source | 0 | 6 because no duty was eligible, and 5 for finding 14 |

One run had Ethereum's 12 s slots, no finality, a dead member, clocks at +490 and -490 ms, and three short absences of everybody. All its 204 duties landed.
`model/check.sh` ended every search as it should. The deep searches were not run again. Hosted nodes, cached headers, snapshots and 20,000 seats were tried only on the unit tests' rig.

## Findings

| | Finding | What was done |
|---|---|---|
| 1 | A node that named an old source for an epoch's first moment fixed the member's plan. With one other member dead, 87 of 135 eligible duties landed (`wrong-plan-then-one-dead.yaml`). The lab's usual bait lies under the last plan's source, and so had hidden this | A doubtful source must be named in two slots, and is not planned while f + 1 members confirm a later one. All 135 land. The status still does not count a plan that the node contradicts |
| 2 | A start forgot every node's clock. When our clock and a local node's went back together, a right node that had just fallen silent lost its veto | A node's earliest time outlives a start. The assumption now says that the right node answers promptly |
| 3 | A snapshot could sign in later slots than safety.md said: if it held its own node, or was under 2 s old | The promise was narrowed, and the code left as it was |
| 4 | With its node down, a member held the share database for a second for each validator of a handover. Found by reading | The first failure refuses the whole batch |
| 5 | An owner that adopted a plan never wrote it. Without finality, its next restart could lock the validator out | It writes the plan |
| 6 | Each frame that ended a poll scanned every lacking validator. With 20,000 seats, a liar's first 8,854 frames took 20 s of the engine | All 20,000 frames take 45 ms |
| 7 | After one step of a node's clock by 300 ms, every slot began 602 ms late, still an hour later | Fixed |
| 8 | `vouch` reported success before the start was placed, when it did nothing. Found by reading | It fails |
| 9 | A head of slot 2^30 overflowed, and placed the start there | Slots are compared, not times |
| 10 | Lists of attesters piled up while the clock was wrong. Found by reading | They are pruned |
| 11 | The proof left out vouching and new generations, and its induction was circular for a member that adopts and then writes. The runbook had the old rule. The models' README did not say that cached headers are left out | Mended |
| 12 | Three replaced tests are looser than they need be: see below | Open |
| 13 | The reading that gave a snapshot away was dropped by the start that it caused. If that node then fell silent, the snapshot signed on | The reading is kept |
| 14 | What remains of 1: see below | Open, and listed among the costs in safety.md |

**Finding 14.** A node names an old source through two slots, and fewer than f + 1 members contradict it in time. With f other members faulty, the rest of that epoch is lost, although the format calls it eligible.
One such node is enough in the first epoch without finality, because the healthy members then put off their own plans too. With 36 validators on 7 operators, 2 s slots and 6 slots in an epoch, 59 of 77 eligible duties landed:

    - {at: 0.5, for: 6, do: no_finality}
    - {at: 0.3, who: {ids: [1, 2]}, do: kill}
    - {at: 0, for: 6.1, who: {ids: [7]}, do: beacon_down}
    - {at: 6.05, for: 1.85, who: {ids: [7]}, do: bait, with: surround}

## The tests that were replaced

The unit tests for the new rule are as strict as the old ones, or looser only where the rule itself changed: two skews in place of one, peers' clocks that only warn, and a `Date` header that is cut to the second.
The bounds that rose from 1 ms to 5 ms are the rig's round trip of 4 ms and its step. Three tests lost more than they had to:

- `TestFalseHistoryGoesBothWaysAndDoesNotWait` no longer checks that every answer is a lie.
- `TestAnotherPoolsMembersDoNotOutvoteOurClock` cannot fail now that peers' clocks stop nothing.
- The wrong clock in `trace_test.go` went from 1 s to 2 s, where 1.2 s is what its neighbour uses.

The eavesdropper in `e2e/stage_test.go` is sound: under the new handshake it counts 18 turns in a creation and 20 in a move, as before. The new line in `TestAPaddedRequestTakesLittleMemory` only adds a case.

## The other tests that changed

A second reader, who had written none of it, compared the remaining tests at a4f038a and c2124f6.

| Tests | Verdict |
|---|---|
| The simulation on the real driver | Every check is kept, and four are new. Seeds 1 to 100 draw the same scripts: both have 11,483 duties, 212 lies and 650 baits. 2,106 duties must land, where 2,177 did, under the format's second edition. Losing a disk under a wrong clock no longer excuses a member |
| Its excuses for `redraw`, `lagging` and a node's wrong clock | They were too long: into the next epoch, and for five slots or to the end of any silence. They now end with the epoch, and with the next reading. 1,500 seeds of each of the two ranges still pass |
| Its snapshots that keep their old time | **Two limits narrow the seeds and leave the system as it was.** With the first lowered from 3 s to 1 s, 2 of 1,482 seeds fail; in 3000000229, an absence of 1.5 s ends in a double vote. Without the second, which concerns signing limits, 6 of 1,482 end in an overlap. The old rule promised nothing for such snapshots. safety.md states the first limit, and the second only as "Byzantine until a node has answered". *Since then both limits were removed and [the operator partly mended](../decisions/time.md).* |
| The mutants | Each removed one has an heir that is caught: `trusts-its-disk` and `store-alone`, `few-confirmations`, `limit-from-the-store`. `no-surround-check` fails its property test. No scenario slashed a build that trusts its disk any more; `old-disk-and-surround.yaml` now does, with 20 validators |
| The adversary's build without a fence | Sound. The change touches only the half that must be slashed. The other half fails 17 cases when a start trusts the disk |
| `lab/interop` (read, not run) | As strict. `Running` is the old `Ready` under a new name, and key 119 is the last that Prysm's client runs. A run with no empty slot says "not run", and does not fail |
| `starting` for `fenced`; the monitor, the doctor and the operator's commands (read) | As strict, or stricter. `fenced` has new tests of its own |
| Short absences | It judges what it claims, though `make test` plays only five absences. With the guard opened one slot late, it fails in two slots. The new count of processes is still exact |
| The scenarios (read) | No older file changed, and each keeps its assertions. Those with over seven operators run once with mixed dialects, not once in each. Those with only a pause run in one dialect |
| The links (read) | A stranger no longer reaches TLS, so its allowance has no subject. A pool that is served has lost its limit on handshakes in a second |
| The bounds on waking | The 1,200 added looks are exactly 60 in each of 20 epochs. A wrong clock did not need them, and has its old bound again. The looks at an epoch's end now have a unit test |

The same reader found that c2124f6 let a syncing spare withdraw the attesters: 200 of its heads caused 320 requests for them, where there had been 2. Lists that no head can check are now fetched again only at a reorg.
