# The last check of the promises

**2027-01-04 · commit c031f9e · holds**

**Result:** An independent checker found no broken promise in 32 runs with faults at `21a2ca4`: all 45,170 eligible attestations and blocks landed. The table says which promises a record cannot show.

After the last fixes, a checker who wrote none of the code listed what we promise, recorded runs with faults, and held the records
against the list. **On `21a2ca4`, then the newest code, no promise broke.** Each run was made once.
Power cuts on real machines are in [power-cuts.md](power-cuts.md), and earlier checks in [review.md](review.md).

## What is promised, and what the records show

The list is from the project's requirements, the README, [safety.md](../../docs/safety.md), [SECURITY.md](../../SECURITY.md), [outcomes.md](../../docs/reference/outcomes.md) and the
[runbook](../../docs/operator.md). The evidence is from the 32 runs on `21a2ca4`.

| Promise | Verdict | Evidence |
|---|---|---|
| 1. Nothing slashable with at most f Byzantine members, even if the others come back from old disks | held | no conflict that reached the chain, or that Byzantine members could have completed |
| 2. After any restart an operator refuses what conflicts with its store | held | no double partial signature from an honest operator, among 559,452 partials received |
| 2. A partial leaves only after its fsync | held, as far as times show | none from under a full disk, a kill or a pause, or sooner than a slow disk allows. Real disks: [power-cuts.md](power-cuts.md) |
| 3. With at most f faulty members, 99% of duties land in time | held | all 45,170 eligible attestations and blocks; all 2,013 sync messages, 736 aggregates and 220 contributions |
| 3. Nothing is signed late | held | no duty's first signature came after its deadline; see storm below |
| 4. Fewer than the threshold of shares never sign | held | every validator's share keys give its key with the threshold, and not with one fewer |
| 4. No operator holds the whole key | **not shown by a record** | only that no share key is the validator's. Storm's keys came from a dealer |
| Stopping, restarting and restoring are safe; an old, empty or corrupt disk catches up first | held | kills with each of the five kinds of disk; promises 1 to 3 held after them |
| A wrong clock or beacon node costs duties, not safety; a twin counts as one Byzantine member | held | runs with clocks, forks, the three baits and twins |
| Healthy committees vote for the slot's block | held | in storm, 11,185 of 11,185 |
| Nothing is signed under an unknown fork, or on a syncing or optimistic node | held | no such signature; for those nodes, no attestation or block partial |
| Blocks and registrations pay the fee recipient | held in part | each record names only one; that it is the right one is the audit's word |
| Old and new shares never conflict; only a pool and its guardian move keys; imports get a doppelganger check | not checked | see [key-faults.md](key-faults.md) and [key-review.md](key-review.md) |
| Links cannot be read or forged; vaults need the password; strangers' requests are bounded | not checked | a record does not show these |
| Each miss has the right reason and culprits; Byzantine members cannot bend the scorecard; status and health answers | not checked | the same |
| The runbook's backup, move and upgrade; failover between beacon nodes; flat memory; speed | not checked | the devnet gives each operator one node, and these runs were not made for timing |

## The checker

The checking program is an earlier reviewer's, written from the record's format alone, and shares only blst and a YAML parser with the project. It checks every signature again,
works out eligibility for itself, and fails if its counts differ from the report's. It is not in the repository.

Reading the program showed two gaps. It skipped validators with more than f Byzantine members, so it never asked whether those were the ones that the chain slashed.
And it did not count late signatures. A copy adds both, and uses many cores: 16 s for storm, not 122. **The unchanged checker and the copy both judged each run on `21a2ca4`.**

Fourteen breaches were planted in a small record, one at a time, and both caught each under the right rule: a Byzantine operator called honest, a conflict that only the partials show,
four kinds of unsafe release, late, forged and missing signatures, a wrong head, two flaws in the keys, missing partials, and a missing duty.

## The runs

All had partials recorded, and passed the audit and the checker.

| Commit | Runs | Eligible attestations and blocks landed |
|---|---|---|
| `5f394dd`, before the [clean-up](last-read.md) | 40 newly drawn at random, 16 with all duties | 3,886 of 3,886 |
| `0ea2770`, after most of the clean-up | 30 more, 12 with all duties | 2,533 of 2,533 |
| `21a2ca4` | the 31 of [the check before](review.md), with keys from a DKG: every kind of fault and of disk, three runs under load, and the heavy block | 7,399 of 7,399 |
| `21a2ca4` | `scenarios/storm.yaml` unchanged, with the new seed 582913, on a machine that ran nothing else | 37,771 of 37,771 |

**Storm** had 40,000 validators on 600 operators: 12 Byzantine and 12 slow operators throughout, and 48 each of kills onto old disks, pauses and isolations.
All 9,848 stressed duties and 31 eligible proposals landed. Of all 40,032 duties, eligible or not, 38,518 did. The stressed p99 was 993 ms, which is
above the target of 850 and the 734 to 950 ms of the earlier timed runs; those recorded no partials, and had other seeds.

- **The chain slashed 14 validators.** The checker found the same 14 from the signatures. Each had two Byzantine members in a committee of four, which is beyond the promises.
  157 validators had more than f Byzantine members; none of the other 39,843 was slashable.
- One submission came late, by 358 ms. It was for one of those 14, in a duty that already had a signature.
- Between healthy operators, two partials arrived after the deadline, by 31 and 34 ms. Their path takes 80 ms, so they left in time.

## The last changes, read

Every change to Go and C from `5f394dd` to `21a2ca4` was read, most with a tool that sets aside comments and pure renamings. That found no weakened check, no loosened test,
and no change of behaviour that its commit does not name. One test of `internal/base/p2p` now skips where the kernel refuses socket filters to an ordinary user; as root it cannot.

The [cheaper table](../decisions/a-cheaper-table.md) handles shares, so its C ran under valgrind with the scalar marked secret (at `0ea2770`, gcc -O2, x86-64). No address depends on the scalar, and one branch does:
blst's check of its own inverse, as the file says. A planted branch was caught. Reading found scratch values left on the stack that give the share away; `915869a` wipes them.

## Also not checked

- A real beacon node, a resharing during a run, and a DKG at full size. Storm has no bait, and its kills do not cut power.
- Partials other than those of attestations and blocks, which are not recorded. For the votes inside a sum, the checker takes the chain's word.
- That the faults happened as `faults.jsonl` says. The checker compares their starts with the scenario, and no more.
- Timing on a real processor, and other side channels.
