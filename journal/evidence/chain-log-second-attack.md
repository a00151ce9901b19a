# A second attack on the chain's log

**2027-01-08.** A model that wrote none of the code read what [the first attack](chain-log-first-attack.md) had left out, and tried the old bugs' kinds on it.
The attacker had f liars, crashes, cuts, reorgs, restored disks and folders, the hot key, a second writer, and an owner's slips.

**Result:** Four findings lead towards a slashing, each only with a further act of the key's owner. So this attack does not count as one that found nothing.
None makes a pool's own members sign what is slashable, and none loses a key or a deposit. Seven more gave a false "done", lost a scheduled policy, or hung. All eleven are mended.

## Findings, worst first

Each has a test in `internal/pool/coordinator/concurrent_test.go` that fails without its fix. Those run in virtual time, with real key managers and log keepers, and no engine.
So they show the wrong answer, and not the slashing that would follow.

| | What happened | Now |
|---|---|---|
| 1 | A key has gone from pool A to pool B, and its owner runs `pool stop` in A's folder by mistake. That exited 0, exported A's old history, and said to start the new client. B signed on. The command had read B's claim | The key fails, gets no history, and is named as one not to run |
| 2 | A killed import's switch waits for a block. A second run fails, with no warning that the key may sign. The switch then lands. An owner who went back to the old client had only the doppelganger check. This is the kind of [S5](../bugs/S5.md) | A run that finds the mandate open and the claim taken warns at any failure |
| 3 | `pool stop` gave its node the signed release of each claim, in the request for a gas estimate, before any stop. Whoever saw that could free a key for which the pool still signed, and so reopen [S54](../bugs/S54.md) | Random keys sign what is quoted. So the quote lacks the cost of a release's write |
| 4 | A release was signed of a claim that only the head had. It names only its count, so after a reorg anybody could send it against another pool's claim. The model had the rule, and the code lacked it | A release waits for the claim's finality. The model's new control `releasesOnHead` breaks `one_committee` |
| 5 | `pool import --no-history` was done for a key that another folder had stopped during the wait for its claim | It fails |
| 6 | So was a second import whose mandate another folder had withdrawn during that wait | It fails |
| 7 | `pool replace` found nothing to do while the leaver still signed, if the new shares had been lost twice | It looks at each key that the leaver ever had |
| 8 | The same, if a rival had seated the leaver just before its retirement | It looks at the log again in the end |
| 9 | A rerun whose only record confirmed another mandate was done, although a reorg had dropped the killed run's mandate | It fails, and says why |
| 10 | The file of an unfinished change of policy went once the head had its mandates. A kill and a reorg then lost a scheduled fee recipient in silence | It goes at finality |
| 11 | `pool cancel` waited for ever if a thief's new guardian had come first. It took its own void record for a stranger's copy | It says that it came too late |

Findings 5 to 10 are of one kind. A command used to take seconds, and now waits for minutes, so what it saw at its start may no longer hold at its end.

## Real processes

One story ran twice on loopback, before and after the fixes: twelve operators, two pools, one imported key, and the simulated chain with epochs of four seconds. Nothing was slashed in either run.

| Step | Result |
|---|---|
| `kill -9` of an import that waits for its claim. The other pool imports the key | Refused |
| The folder from before the import comes back, and imports to other members | The key goes to the first mandate's members |
| A move to four others, with one former member under SIGSTOP. `kill -9` while it waits for finality, and a rerun from an old folder | Done |
| SIGSTOP of all successors. Three former members start from folders of before the move, and the fourth is continued | They signed nothing in five epochs. In the second run the chain's count rose by a vote and a block: the successors had last signed in the slot that was still open, and no former member's store was written |
| A stop. All four members start from folders of before it, and the pool's other operators are dead | No vote or block in five epochs |
| An import into the other pool, and then the stop again in the first | Finding 1 before the fix. After it, exit 1 and no file |

## Tried by reading alone

| Story | What stops it |
|---|---|
| A thief logs a key of its own under a mandate to create, and gets a deposit for it | A deposit needs a certificate and every member's receipt |
| A thief uses a proof again after `pool discard`, or after its shares have expired | The proof names the mandate and the expiry. The sharing's transcript covers the session, which names both |
| A top-up that is an imported key's first deposit, or names another address | The fold and each member refuse it |
| A backup from a restored vault replaces the only copy of a share | `Outdates` refuses while the vault lacks that share and has no later certificate |
| Rumours, a made-up certificate, or a node's word erase a share | Erasure needs every successor's proof; or a final mandate and the member's own nodes |
| A pool's vouch clears a restored member | It only lowers sources, and only in a process from before its epoch |
| An unused key's stop and its import change places in a reorg | The stop's mandate is then void, and the command fails |
| A forged snapshot, or a store that hides a stop | The folder's signature, and the lane's word |

## Doubts that stay

[The third attack](chain-log-third-attack.md) has since tested these.

- After pool B has stopped and released a key too, a stop in A again exports A's history, which lies under B's. B's last signature is some epochs old once its release is final.
- Finding 1 stays for a key that the second pool imported before there were claims.
- A quote also shows the node each sealed mandate. So a mandate can land although its command said that it could not pay. The guardian has signed it.
- A folder that was copied while `pool create` waited for finality writes the same deposit as a fresh one, with only a warning. That window has grown from seconds to minutes.
- `splitkey vouch` clears a generation even where the member's own final log shows a switch that ends it. A false vouch is outside the assumptions, but this one could be noticed.

## Not read

The migration and the old fold; `Anchor.sol` and the twins; `eth/execution`; `core/slashing`, and the clocks of `core/recovery`; `logkeeper`'s passes, archive and steps;
`pool/store`, `placement`, `calls` and `watch`; `dkg.Coordinator` and `tbls`; and all that came to the pool's commands during this attack, such as spare execution nodes.
