# The pool in drawn histories

**2027-01-05 · commits e9e7dac and b68c8ee · holds**

**Result:** No history gave a key two committees, or lost one, inside the stated assumptions. Seven faults left a validator or the log stopped for good, and all seven are fixed. An eighth, a takeover that drops a key's entries, took [another design](../decisions/dropped-entries.md).
[The last sweeps](#with-no-excuse-for-a-takeover) excuse neither that nor an erasure, and found two more faults.

A directed test tries what its author thought of. `make histories` draws commands and faults instead, and runs the real coordinator, SQLite store, key managers, log keepers and chain followers through them in virtual time.
Its author wrote none of those. The code is in [`internal/lab/histories`](../../internal/lab/histories/doc.go). A history takes about 0.6 s of one core.

## What is drawn

A history has 5 to 9 operators, 4 or 7 witnesses, and a few keys on committees of 4 or 7. In each of its 3 to 8 acts, up to three copies of the pool's folder run a command at once.

| | |
|---|---|
| Commands | create, import, replace, refresh, resize, resume, discard, witnesses, add and vouch. One history in eight has a takeover that drops up to four entries |
| The pool | crashes before or after any step, stands still for up to three epochs, loses some operators, is restored from any backup, or loses its store. Its requests may arrive after it has crashed |
| Operators | crash before or after any step, or between two writes of the vault. They get back an old vault, an old log or both, have wrong clocks, lose their links, or leave for good |
| Witnesses | lie, or lose votes in a restore. At most f do so for any one entry |
| Beacon nodes | the pool's and the operators' lie in nine ways, past the checks of the beacon client. Finality comes and goes |
| Cheats | one, or two where all committees have seven seats. They use the tricks of `lab/cheat`, vote for anything, hide locks, hand over against the rules, and lie about what they hold |

## What is checked

The checks read the vaults and the messages. They take no command's word.

1. **No key has two signing committees.** Each generation has one list of members. Every vote that one generation could have signed lies under each low watermark of a later one. A cheat counts as signing with every share that it ever held.
   No two entries get 2f + 1 commits for one place in the log, whether or not a writer hears those commits.
2. **No key loses its threshold of live shares through a command.** That is checked at every change of a vault. A cheat's share does not count.
3. **Once the faults end, commands bring back every key that has such a threshold**, from any one copy of the folder. If over f of its listed members are gone, the key must still exit.

## What it found

No history gave a key two committees, or lost one, inside the assumptions of [docs/safety.md](../../docs/safety.md). Seven faults left a validator or the log stopped for good. Each now has a directed test.

| First seen in | Fault | Cure |
|---|---|---|
| 2 of 250 | A newcomer to an imported key got the first certificate, began a doppelganger check, and saw the committee's own votes. After the resharing no peer could overrule that | a resharing's certificate ends the check |
| 1 of 250 | A takeover wanted four operators that answer, though three decide | the fourth may be silent |
| 1 of 10,000 | `replace` retires an operator before its seats have moved. Two witnesses then died, and too few admitted operators were left for a takeover | a takeover may name a retired operator that still has a seat |
| 3 of 10,000 | Two members were restored into an import's check, and saw their own committee. A second import was refused, since one member was gone and one could sign | a check may begin again whenever the committee cannot sign |
| 1 of 10,000 | A second dealing of the generation before the newest was interrupted. Commands finished only the newest | they finish that one too |
| 2 of 10,000 | The only threshold left was three or more generations old. Only the two newest could be dealt again, and the key could not even exit | any generation but the first can be dealt again |
| 1 of 2,000 | A member stored its share after it had the certificate. The share stayed pending for good, yet counted as held, so nothing was dealt again | the certificate takes it when it comes again |

**The sixth cure took three tries.** Members that lost a generation's shares have often lost its limit too, so new shares of a past generation must not sign.
We first stored a limit for them. A review pointed out that a stored limit lets the next handover skip rule 6, so the share now carries a mark instead.
A second review saw that a thief of the guardian could deal an old list to operators that have left. So a generation before the two newest is dealt only if none of its members has left.
The Spin models cover only the two newest generations.

**The test was wrong three times**, each time in what its staker does after the faults. No draw was narrowed.
It demanded a takeover even with under three operators left in the pool; that now counts as a case, and excuses no stopped validator. It never imported a key again, as the status advises.
And it ruled out a takeover too early: in 1 of 20,000 histories its first command finished a locked entry, which named two witnesses that had died since.

## The sweep

At `a63b8fb`: 20,000 histories, of which 1 failed. That was the test's third mistake. That commit had only the first try at the sixth cure; with the last, at `e9e7dac`, 1,500 of 1,500 passed. The sweep also fails if one of its cases never comes up. Some of them:

| Case | Histories |
|---|---|
| two copies run at once | 18,528 |
| three copies run at once | 7,639 |
| a copy is restored from a backup | 16,966 |
| two entries are proposed for one place | 5,938 |
| two entries are proposed in one round | 2,673 |
| a witness is asked to vote again after losing its vote | 851 |
| a generation is dealt again | 1,564 |
| a takeover drops a sharing or a watermark | 1,059 |
| a cheat votes against the rules | 2,176 |
| an operator loses a share in a restore | 8,808 |
| an operator erases an old share | 7,026 |
| a key signs after a resharing | 10,560 |
| a key is stopped until commands bring it back | 1,462 |
| a key has lost over f listed members, and exits | 38 |
| a key has lost its threshold to faults | 3,286 |
| each crash of the pool or an operator, at each of 16 steps | 57 to 1,175 |
| each lie of a beacon node | 738 to 1,503 |

## Outside the promises

At `a63b8fb` these were drawn and counted, and failed no history. The second and the fourth have since been cured, and [now fail a history](#with-no-excuse-for-a-takeover). The rest of this section is as it was before that.

| Case | Histories |
|---|---|
| over f former members cheat or lose their limits, and could sign on | 21 |
| a fault takes new shares in the epoch of their proofs, and the old ones are erased | 22 |
| a takeover drops an import, and the key gets a second committee | 12 |
| a takeover drops a key's entries, and the key stays stopped | 29 |
| under three serving operators are left, so the log has ended | 23 |

**The fourth is a fault, not an assumption.** The third promise does not hold after a takeover that drops a key's sharing or watermark.
The staker of those histories never ran `pool apply --dropped`. With that command, 24 of the 29 still left a validator stopped, and 7 of those had no member gone. We found three causes:

1. A dropped mandate fits only while no other mandate has followed the takeover. After one, its sharings did not fit either.
2. Only the pool's store keeps dropped entries. A store that is lost or restored forgets them.
3. A later command can give the same generation to other members, while the former members have handed over to the dropped list.

**The first cause is cured.** `pool apply --dropped` now has the guardian order a dropped sharing's move again, under the log's usual rules. It leaves out what a replaced guardian had ordered.
We also found that the command could log a dropped sharing under a later move's members. It now finds each sharing's own move. Three directed tests failed before these cures.

The staker now runs that command on every copy of the folder. The judge excuses a stopped key only for a reason in this table. In one run of the 29 seeds, 21 ended with no stopped validator. With the old command, 5 had.

| Why the key stays stopped | Of the 29 | Why no command mends it |
|---|---|---|
| no copy of the pool knows the dropped entry | 5 | Operators do not keep dropped entries. **This is still a gap**: a command might rebuild them from what the members hold, and none does |
| the log has a later watermark for the key | 1 | Watermarks only rise. We did not try to log the dropped sharing with a new one |
| the key was imported again | 1 | The takeover warns against that, and the dropped sharing must not outrank the new one |
| over f members of a dropped sharing are gone | 1 | The promise leaves that out. The judge does not ask such a key to exit |
| the log has given the generation to other members | 0 | A generation has one list of members |

With this code and this judge, seeds 1 to 8,821 then passed, and the time ran out. In 18 of them the staker ran the command, and 4 left a key stopped for one of these reasons.
One of the 4 is seed 7032, which had come back in the run of the 29: a seed does not fix the schedule.

The judge does not prove that the reason which it finds is the one that stopped the key. Nothing yet keeps other commands from running before `pool apply --dropped`.

## With no excuse for a takeover

[Operators now keep the dropped entries](../decisions/dropped-entries.md), and an erasure waits for a second answer. So the judge has lost two excuses: a key that stays stopped after a takeover, and a key that is lost in the epoch of its proofs.
It also judges the keys that a takeover has dropped whole. A key with over f members of a dropped list gone must exit. The staker runs `pool apply --dropped` on one copy only.
The flag `-takeovers` gives every history a takeover.

| Code | Seeds | Takeovers | Histories | Failed |
|---|---|---|---|---|
| the first version | 1 to 6,000 | one in eight | 6,000 | 0 |
| the first version | 100,001 to 106,000 | in each | 6,000 | 0 |
| `b4c2c0c` | 200,001 to 210,000 | one in eight | 10,000 | 2 |
| `b4c2c0c` | 300,001 to 310,000 | in each | 10,000 | 2 |

| Seeds | Fault | Cure |
|---|---|---|
| 305109, 309631 | A takeover forgot a lock on a sharing, whose shares became the key's last | a witness keeps that lock among the dropped entries |
| 202122 | An import was dealt twice. Two members were restored to the first dealing, and learned of the second. Members sign only with the latest, yet the pool counted the first as held | the import is dealt again if its latest certified sharing lacks shares |
| 202583 | **The test's fourth mistake.** Two of four witnesses left before anybody knew that they had decided on new ones. The staker ran no takeover, because the judge went by the new witnesses | it goes by the log that the command has read |

The first two have directed tests, which failed before. As a control, a build whose operators keep no dropped entries failed 2 of 600 histories with a takeover.
Commands that touch a key now refuse between a takeover and `pool apply --dropped`, which no history runs before its faults end. So after a takeover that drops a sharing, the histories try less than they did.

## Planted bugs

`make mutants` runs the histories against thirteen planted bugs. The seed is the first that caught the bug in one run.

| Promise | Planted bug, and seed |
|---|---|
| one entry in each place | `log-no-lock` 10, `log-two-prepares` 17, `log-earlier-round` 33 |
| one committee | `handover-before-the-limit` 2, `low-watermark-not-in-service` 2, `stored-limit-not-in-service` 3, `stored-limit-rises` 3, `refused-limit-ignored` 10 |
| no loss | `logged-pending-share-dropped` 2, `erases-without-proofs` 4 |
| commands mend | `never-dealt-again` 4, `log-writer-ignores-locks` 10, `no-later-watermark` 70 |

Fourteen others survived 150 to 400 histories, and only their directed tests catch them. Most guard against a writer that lies or a disk that fails, and no history draws those:
`log-small-quorum`, `log-old-prepares-unlock`, `log-judges-again`, `log-vote-not-saved`, `log-mandate-twice`, `log-mandate-stays-open`, `few-proofs`, `limit-with-any-source`, `watermark-under-the-limit` and `promises-the-asked-limit`.
The rest need faults to meet more closely than they did: `erases-on-a-threshold`, `erases-on-old-proofs`, `two-lists-of-members` and `takeover-drops-shares`.

## What it does not show

- The operators have no engine. A stand-in applies rule 6 of `core/recovery` with the true epoch and source, so the fence and `FirstEpoch` are not tested here.
- The pool's clock is always right, and the pool never crashes inside a write to its store. The operators' logs are on a real file system, so a crash does not lose their unsynced writes.
- A seed fixes the draws and the keys, but not Go's scheduler or the order of maps. So a failure may need several runs of its seed, and the test prints the story of each history that fails.
  The three seeds of `make test` passed 100 runs of 100.
