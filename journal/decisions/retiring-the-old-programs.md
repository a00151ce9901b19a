# Retiring the old programs

**Nothing is signed for a pool that has not migrated.** A share of a witnesses' log enters service once its own member has read the opening as final.

## The problem

Up to v0.3.1, an operator signed for a pool of v0.2.0 while that pool waited for its migration, and beside members that still ran v0.2.0.
The old log cannot say who holds a key: restored witnesses or a takeover can hide a move, and an opening can halt a key at any time. So [each rule](before-the-migration.md) that let such a key sign was a guess, and each had a hole.
The fixes were a rule of recent use, rest marks, a lapse of the pass, leases, witnesses' words on leases, young openings, halts in memory, a roll call, and three exceptions in the vouch.
After two rounds of that, S515 was still open, and S544, S1300, S1513, S1700, S1701 and S1880 had each been a way to slash. The fixes had added M180, M422, M1040, M1600 and M1702.

## The options

| Option | Result |
|---|---|
| Go on patching | The last round closed five of those, and opened M1702, S1892 and C1894 |
| Sign only after the final opening | Chosen. One stored flag, and the guard and the recovery know nothing of migrations |
| That, and raise the links to version 12 | It reopens S532. v0.2.0 refuses such a hello, so it never gets the dead end. Beside one upgraded operator, three restored images signed for 13 of 32 keys, against 0 of 32 with version 11 (one run each, real processes) |
| Ask the log at each start, with no flag | Not built. A lost log or definition would then stop keys that the keeper's proof or the peers' plans can pass |
| Carry a share when the head has the opening | A reorg can bring another opening: the control `headCarries` lets two committees sign |

A trial made the flag part of following a served pool's log. By reading, that missed two cases. A pool after `serve --stop` is not followed, so its shares would have stopped at the upgrade. And the engine would have started before the first look at the log.
So `Contents.Carry` stands apart. The operator calls it before the engine starts, and then each second for as long as some share awaits an opening. For every other operator that loop ends at once.

## What it deleted

| Lines | Removed | Added |
|---|---|---|
| product | 935 | 325 |
| tests | 1,467 | 349 |
| models | 742 | 157 |
| mutants | 264 | 64 |

- **The guard and the recovery:** recent use, rest marks, the lapse, the lease, halts in memory, old members' plans as views, and the vouch's exceptions.
- **The log keeper:** leases, the words of witnesses on openings, young openings, locks in views, the standing that passed a member on v0.2.0, and its roll call.
- **The start check's own vetting** of old logs. There is no view until the opening is final, and a lane takes only one.
- **Links to operators on v0.2.0.** Calls to and from them stay, for the old log and the dead end.
- **Models:** `halts.go`, `leases.go`, `standings.go` and `startcheck/oldpool_test.go`. [`carries.go`](../../model/chainlog/carries.go) takes their place: it holds in 230 states, and each of its seven controls fails.

The fold of the old log stays for ever, and so do the witnesses' signed ends, the fetching of that log, the lineage and the epilogue.

## What it costs in duties

| Who | Loses |
|---|---|
| A pool that began on the chain, or that v0.3.0 or v0.3.1 has migrated | Nothing. The folder's own copy of the log carries the shares before the engine starts |
| A member of a migrated pool that upgrades with that copy lost, or the pool's definition | Its part, until it has read the log again. Before, the plans of 2f + 1 peers would do |
| An unmigrated pool that migrates on v0.3.1 first | Nothing |
| An unmigrated pool that goes straight to this release | Every duty of a committee, from the upgrade of its member f + 1 until 2f + 1 have read the opening as final. On mainnet finality takes 13 to 19 minutes, and the wait for the last operator comes on top |
| A pool that cannot migrate: X941, M161, M162 | Every duty, for good. It must stay on v0.3.1. **These three have got worse** |
| A generated key that an opening has left out altogether | Every duty, for good, also if v0.3.1 has migrated its pool. It leaves by a withdrawal request |
| An unmigrated pool that proposes all blocks of a private chain | That chain, unless it migrates on v0.3.1 |

The left-out key was the one real choice. v0.3.1 lets it sign on, and its restored former members can then sign too (S1880). The rule of recent use narrowed that, and left S515's hole for good. No log can ever show that key's moves, so we stop it.
Its share is not ended, and the status names it.

## What it closes, and what it does not

S515 is fixed. M180, M422, M1040, M1600 and M1702 are closed only because their loss is now the rule.
Members on v0.3.1 keep the bugs of that release until they upgrade, and a v0.2.0 that nobody answers still signs (S545). C1894 and M421 are unchanged.

## What was run

| Check | Result |
|---|---|
| `make upgrade-histories HISTORIES=300`, with no excuse for fresh images any more | All pass: no vote before the opening, by a halted key, or by two committees. In seeds 1 and 171 no key votes in the end, since every copy of the old log was lost to a restore, and the history runs no `pool resume` |
| Real programs: a pool of v0.1.0, through v0.2.0 | No vote in three epochs before the migration, and every attestation afterwards |
| Real programs: three images of v0.2.0, restored after the migration | They sign for 0 of 32 keys |
| Real programs: 256 keys, a takeover, and one witness given up | 3,582 of 3,582 attestations from the migration on. A first run shared its four cores with three other fleets, a build and the simulation, and landed 3,837 of 3,838 |

**A wrong guess.** We took the operator's own concern for enough. But its answer to the pool's survey still looked like that of a member that signs, so `pool status` could count an unmigrated pool's keys as signing. The answer now says that the share awaits its opening.

### The testers' scripts

These need a pool that signs before its migration, or duties beside v0.2.0, and are retired.

| Script | Instead |
|---|---|
| `slash/unmigrated-restore`, `slash/takeover-hides-move` | A copy that does not wait for votes before the migration passes |
| `slash/halted-key-signs-after-outage`, `slash/passed-check-outlasts-migration`, `slash/true-vouch-revives-halted-key` | The same, once it also names the absent operators with `--gone` |
| `tools/halted-key-restart-before-final`, `tools/halted-key-vouch-after-leaving`, `tools/halted-key-old-members`, `tools/restart-beside-old-members`, `tools/policy-beside-old-members`, `tools/plan-seats-old-operators` | Judged by reading |

Six more that use v0.2.0 pass once their commands have `--accept-downtime` and `--stopped none`: `slash/forked-log-passes-opening`, `slash/old-import-gets-no-claim`, `slash/old-program-after-migration`, `suspects/migration-draft-erases-last-shares`, `suspects/migration-revives-revoked-hot-key` and `suspects/unread-log-admits-second-import`. Each result is of one run.
