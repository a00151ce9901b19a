# What Splitkey promises

**2027-01-05 · commit c99aaf23 · holds**

**Result:** Seventy promises, and [67 more](#promised-since-the-second-release) of 2027-01-08, each with its source and a way to check it from outside. [The bugs](../README.md#bugs) cite them by number.

They were listed by somebody who wrote none of the code. **Each broken promise is a bug, even if a document admits it.**
Where a document narrows the brief or a standing rule, the brief's wording holds: see [the last section](#where-the-documents-narrow-or-contradict).

"The record" is that of [a devnet run](../../docs/testing.md): `submissions.jsonl`, `partials/`, `duties.jsonl`, `faults.jsonl` and `stores.jsonl`, with every operator its own process.
For a command, the record is its arguments, its output, its exit code, and the folders before and after.
*Brief* is the customer's brief, whose words the promise repeats. *Rule* is one of the customer's standing rules for all of its systems.
The scenario format is the customer's contract for scenarios and records. Other sources are files in `docs/`, or at the top of the repository.

## The brief and the standing rules

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P1 | The chain never sees conflicting signatures for one validator (double proposal, double vote, surrounding vote), with up to f Byzantine members of 3f + 1, while machines crash, pause, restart or are cut off. | Brief | Compare each pair of a validator's valid submissions. Also count each message for which honest partials plus the liars' shares make a threshold |
| P2 | An operator releases a partial only after the decided value is fsynced to its slashing store. | Brief | After a power cut, the store covers every partial that a peer received. No partial comes from a full disk, or sooner than a slow disk allows |
| P3 | After any restart, an operator refuses anything that conflicts with that store. | Brief | Restart under bait. No two partials of one honest operator conflict |
| P4 | With at most f faulty members and the rest connected, at least 99% of duties land before their deadline. | Brief | Count every duty whose committee had at most f members down, paused, cut off or lying at that time. Excuse no recovery, reshuffle, lack of finality or block size. Count proposals, and each other kind, apart too |
| P5 | Undecided duties are skipped, and never signed late. | Brief | No honest operator makes or sends a partial, or submits a signature, after the deadline. Try overload, and pauses that span the deadline |
| P6 | One slow or lying operator in 300 committees does not make a cluster of duties miss. | Brief (failures at scale) | P4, over the committees of the busiest operator, while it is slow or lies in each way |
| P7 | Fewer than the threshold of shares never yield a valid signature. | Brief | A threshold of the public shares gives the key, and one fewer does not. No duty lands with fewer than 2f + 1 members up |
| P8 | No operator ever holds the whole key. | Brief; safety.md 4 | Search all that an operator stored or received, in a DKG and in resharings, for the key or for a threshold of one generation's shares |
| P9 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | Rule | Under each such fault: no wrong signature, no false output, and once the fault is over all duties land again with no person involved |
| P10 | A node that comes back with an old or empty disk catches up before it votes or answers. | Rule | Restore or empty a disk under bait. No partial conflicts with a signature from before. The same for answers about the log and the shares |
| P11 | Data that was confirmed as saved, or that cannot be replaced, is never lost. | Rule | Kill or cut the power after each confirmation (share, backup, log entry, import of a history, deposit file). The data is there afterwards |

## Duties

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P12 | Nothing slashable is signed even if one of four lies and all others come back from old, empty or corrupt disks. | README; safety.md | P1, with every honest disk lost under each kind of bait |
| P13 | While one of each member's clocks is right, a wrong clock costs duties and not safety, even if all members' own clocks are wrong together. | safety.md | P1, with all clocks ahead and behind, lost disks and bait. No partial comes over 500 ms before its slot |
| P14 | No answer of any beacon node makes anything slashable. On a chain that finalises, every duty lands again within two epochs of the last wrong answer. | safety.md | P1 under `bait`, `fork` and `syncing`. All duties land two epochs after the event |
| P15 | A restart or pause with this epoch's plan on the disk costs only the time away and the start slot, even if all members restart and the chain does not finalise. | safety.md (costs); runbook.md | Every duty lands from two slots after the return |
| P16 | After a return in a later epoch, or with an old or empty disk, an operator signs again within a slot or two if 2f + 1 others answer, and else from the next epoch if the chain finalises. | runbook.md (restart) | Its partials appear again by then |
| P17 | An operator that keeps running is not affected by a lack of finality. | runbook.md | It goes on sending partials through a long `no_finality` |
| P18 | An ordinary stop waits four slots at most. A start within 5 s then loses only the slots away and the next, for a whole committee at once and without finality. | runbook.md (stop) | SIGTERM at each phase of an epoch. Time the exit, and count the misses |
| P19 | A member votes only for the source and target that its own node names (but for following f + 1 in an epoch's first slot). No committee signs a head that no honest member's node has validated. | safety.md (a wrong chain) | Each signed source, target and head against `slots.jsonl` and `imports.jsonl` |
| P20 | Votes name the right head about as often as a plain client's. | README | `right_head` against `plain_right_head` |
| P21 | An operator whose nodes are all syncing or optimistic, or that meets an unknown fork, signs nothing. | safety.md; beacon-nodes.md | No partial from it meanwhile |
| P22 | A signed block has the duty's slot, proposer and reveal and the pool's fee recipient (unless it is blinded), and a healthy member holds a decided block and submits it. | safety.md 3 | `blocks.jsonl`. Kill or freeze the leader just after it proposes |
| P23 | One process does every duty (attestation, proposal, aggregate, sync message, contribution, registration) under Electra, Fulu and Gloas, in committees of 4 to 13, and crosses a fork while it runs. | CHANGELOG; gloas.md | P4 for each kind and size, across the fork |
| P24 | Under Gloas no member signs a bid or an envelope that pays another, or a bid under the least bid. A leader keeps at most 3% of a bid (25% when time is short). A self-built block's envelope outlives its builder. | gloas.md | `blocks.jsonl`, `offers.jsonl` and `envelopes.jsonl`, with `take_fees` and with the leader killed |
| P25 | Up to f members cannot get a validator slashed, learn its key or stop it. | SECURITY.md | With f liars, each validator goes on attesting, also after an honest member's restart, a resharing or a mending |
| P26 | While its first node is healthy, a spare's wrong answers cost an operator no duty, but for those of its clock. If the first node fails, a spare takes over. | safety.md; beacon-nodes.md | Spoil the spare, or kill the first node. Count the operator's partials |

## The slashing store, and an operator's folder

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P27 | After a failed write or fsync nothing is signed until the whole store is written anew. Signing then resumes by itself. | safety.md 2; outcomes.md | No partial during `full_disk`, and partials again after it |
| P28 | Any old, empty or corrupt `data/` is safe to start from. A damaged store is set aside, and one of another network or operator is refused. | CHANGELOG; safety.md 2 | The operator starts, P1 holds, and it signs again |
| P29 | `slashing export` covers all that the validators could have signed up to then. After `slashing import`, nothing under that history is signed. | operator.md | Hold the export against the chain's signatures. Offer bait after an import |
| P30 | `backup` opens its copy before it reports success, and that file with the password restores the operator. The status asks for a backup whenever the shares have changed. | runbook.md (back up) | Restore from the file alone, and see the operator sign. Read the status after each change of shares |
| P31 | An interrupted `password` can be run again, and loses nothing. At rest the shares and the identity are encrypted. | operator.md; safety.md 4 | Kill it at each step. Search the folder for plain shares |
| P32 | `vouch` is refused for a validator whose store was lost, and until a node has told the time. Nothing vouches by itself. A true vouch frees a committee that restarts have locked out. | runbook.md; safety.md | Its exit code and output, and the duties afterwards |
| P33 | A bad `config.yaml` changes nothing at a reload. Nodes can be added and removed with no restart. | runbook.md | The reload's output, and no missed duty |
| P34 | A release links to the one before it, and converts its files. An old build refuses a converted file and changes nothing. Lasting records verify in every later build. | CHANGELOG; formats.md | A rolling upgrade under load. `verify` on old files |

## Keys and a pool's commands

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P35 | Any pool command can be interrupted, run again, or run from two copies of the folder at once, and its change is carried out once. | pool.md | Kill it at each step, and race two. Compare the log, the validators and the deposits with one clean run's |
| P36 | A deposit is written only once every member has its share on disk. It pays only a withdrawal address of the log, and no deposit is written twice without a warning. | pool.md; safety.md; shared-store.md | Cut all members' power after `create`: every deposited key still signs. Compare all `deposits/` |
| P37 | An absent or cheating member fails only its own committees' DKG, and is named. No honest member is blamed. | pool.md | The command's output against the faults |
| P38 | A pool never sees a share of a generated key. | pool.md; architecture.md | Search its folder, store and traffic |
| P39 | Each generation of a key has one list of members, so no two commands give a key to two committees. | safety.md (the pool's log) | Compare all operators' logs and certificates after races and reorgs |
| P40 | A resharing keeps the public key, needs a threshold and nothing of the leaver, and restarts nobody. Old and new shares never sign in conflict. | pool.md; safety.md | P1 over all generations (`heirs.jsonl`), and P4 during the change |
| P41 | An old share is erased only once the new generation has begun and every new member has proved its share. It is then erased, and the status names whoever has not confirmed that. | safety.md; pool.md | Lose new shares at each step: the key must still sign or be dealt again. Read the vaults afterwards |
| P42 | A resharing that would leave just a threshold is refused without `--without`. One that was interrupted is finished by running it again or by `pool resume`. | pool.md | Exit codes, and the duties afterwards |
| P43 | An imported key signs only over its history, and only after two epochs in which the chain shows no vote of it. A key that is seen live is refused. | pool.md (import) | The first signatures against the history, with `devnet elsewhere` |
| P44 | Once `pool stop` says "Stopped", the pool signs nothing over the exported history. No history is exported before that, and no stop is made without the keystore. | pool.md; safety.md | Hold all the pool's signatures against the export, with members restored from old disks |
| P45 | `pool free` erases no key that is not paid out, and no single beacon node can make it do so. | pool.md | Let one node lie. The shares must remain |
| P46 | An exit or a top-up is signed only for a mandate, for the named validators, and to the validator's own address. A saved exit never expires. | pool.md; safety.md | What the chain took, against the mandates |
| P47 | A plan keeps within each operator's capacity, puts no hard label on over f members, and seats no barred, retired or cut-off operator. | pool.md; network.md | The committees against the records and labels |
| P48 | A change of policy takes effect at every member in the epoch that it names. | pool.md | Each block's fee recipient against `policies.jsonl` |
| P49 | A standing rule replaces a dead or cheating member with no person involved. It never pushes out an honest linked member, replaces nobody in an outage, fills at most f seats of a committee, and keeps its pause. | pool.md; safety.md | The log's mendings against the faults |
| P50 | While the pool's machine, its store or its execution node is down, or the chain does not finalise, changes wait and duties go on. | pool.md; safety.md | P4 meanwhile. Commands fail, and say so |
| P51 | A final record is never lost or changed, while the node or one operator has it. All of a pool's folder but `deposits/` can be had again. | pool.md; safety.md | Restore every operator, let the node drop its history, and delete the folder. Compare the logs |
| P52 | With a shared store, commands take turns. One that is cut off says truly whether its mandate is, is not, or may be in the log. | shared-store.md | Kill the server at each step. Hold the message against the log |
| P53 | `verify` needs no network or password, and accepts only a cluster file and deposits that the log backs. `--read-only` and `--dry-run` change nothing. | pool.md | Doctor the files. Compare the folders before and after |
| P54 | `pool setup` and `join` take four machines from nothing to attesting validators. A link alone admits nobody. | setup.md; testnet.md | Run the pages' commands, with a stranger and with interruptions |

## Status and exit codes

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P55 | `splitkey status`, the page, `/readyz`, the metrics and `doctor` show one list of concerns. With a problem `/readyz` is 503 and `doctor` exits 1. "ready" means no problem and no warning. | outcomes.md | Poll them under each fault. An operator that does not sign must not say that it is ready |
| P56 | Each duty gets one true outcome, and a miss one reason. `submitted` means that the node took the signature. No honest member is called `lying`. | outcomes.md | `/v1/duties` against the chain's record and the faults |
| P57 | `status --can-stop` exits 1 if a validator would stop without this operator, a proposal falls into the absence, or a short absence would span an epoch's edge. | runbook.md | Stop after an exit 0, and count the misses |
| P58 | `doctor` changes nothing, and fails if the next start would. | outcomes.md | Compare the folder, and then start |
| P59 | `pool status` fails if any validator cannot sign, or cannot be shown to. It and `pool serve` are at most two slots old about operators. What is not known is never shown as zero or well. | pool-watch.md | Its verdicts and exit code against the duties that land |
| P60 | f liars cannot make a validator look stopped, or blame an honest member, in `pool status` or the scorecard. | pool-watch.md; outcomes.md | The findings against the faults |
| P61 | A command that exits 0 has done what it printed, and one that says "nothing was changed" has changed nothing. | pool.md; shared-store.md | Each output against the log and the chain |
| P62 | `devnet run` and `audit` exit 0 only if the promises held, 1 if one broke or an operator stopped by itself, and 2 if they could not run. | devnet.md; the scenario format | A second judge on the same record, and doctored records |

## Network and security

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P63 | Links survive lost packets, thin uplinks, NAT and a change of address, and come back by themselves after a partition. | CHANGELOG; network.md | P4 with `loss_percent`, `uplink_mbit`, `nat`, `move` and `partition` |
| P64 | With two operators that can be called, one may fail. A relay's death costs no time, and a relay can neither read nor forge. | network.md | P4 for hidden members while relays die, freeze or lie |
| P65 | Neither the network nor a stranger at the port can read or forge frames, make a request, or use up a peer's or a pool's handshakes. | SECURITY.md | Capture, replay and flood. Duties and commands go on |
| P66 | No peer takes more than its share of an operator's memory or time, and nothing from a peer or a node crashes or hangs it. | safety.md 3; architecture.md; beacon-nodes.md | `flood`, `garbage` and `round_spam`: no exit, bounded memory, P4 |
| P67 | The status port changes nothing without the folder's token, and refuses foreign host names. `pool serve` needs a token off loopback. Logs and the status show no secret of a node's URL or headers. | SECURITY.md; pool-watch.md; beacon-nodes.md | Requests without the token, and a search of the logs |
| P68 | A thief of the hot key learns no share, exits no validator, changes no payee, and chooses no member but among a rule's spares. Another pool cannot sign with, move or exit this pool's validators. | SECURITY.md; safety.md | Send each step with that key, and read the answers |
| P69 | Even the guardian gives no share to a new operator before the delay has passed, and withdraws to no other address. A waiting mandate shows in the status, and can be cancelled. | SECURITY.md; safety.md | Time the first deal against the mandate. Cancel while no operator answers |
| P70 | An operator serves only pools whose definition it has accepted, keeps to its capacity, and uses no node of another network or chain spec. | operator.md; safety.md; beacon-nodes.md | Offer each of those, and read the refusal |

## Promised since the second release

These were added on 2027-01-08, from what changed after `943b0e31`. Their lister wrote none of that code either.

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P71 | Withdrawn with the witnesses: that one which knew of its own loss cleared no member. P87 takes its place. | | |
| P72 | The old client's last vote gets no key refused. A key that stays live never signs. | CHANGELOG; pool.md | Import just after `devnet elsewhere --stop`, and with no stop, while members restart |
| P73 | A dealer's keys pass the same start rules as any other. | CHANGELOG; devnet.md | Restarts beside dead operators, with both kinds of key. Exit codes against the release before |
| P74 | A change of one field of a policy or a rule keeps the others. | CHANGELOG; pool.md | Set a validator's fee recipient, then its graffiti, and read its blocks |
| P75 | Numbers are decimal. A zero address, a senseless limit, bid or epoch, and a second value for one account are refused, with no change. | CHANGELOG | The exit code, and the policy before and after |
| P76 | Files with a byte order mark, URLs with a query, and each client's keystores and histories work as clean ones do. | CHANGELOG; pool.md | Start or import from them, and count the votes |
| P77 | Every duty lands across Fulu, Gloas and Heze, while the operator runs or is down, also from a disk of an earlier fork. | gloas.md | P1 and P4 for each kind, across both forks |
| P78 | That holds on the dialects of Lighthouse, Teku, Nimbus, Prysm and Grandine, mixed. What a node has already is no miss. | CHANGELOG; beacon-nodes.md | P77 with `dialects` |
| P79 | A payload vote is true: it calls nothing absent that every honest member had in time, and nothing present that none had. | gloas.md | `extras.jsonl` against `payload_imports.jsonl` |
| P80 | From Gloas on the gas target is 200,000,000, and 60,000,000 while a committee has a member of the release before. | gloas.md | The preferences in `extras.jsonl`, in a mixed fleet |
| P81 | The best bid wins beside members whose nodes have no builder, and such a node is named. A bid with too many blobs, its parent's hash or too little stake is refused. | gloas.md; beacon-nodes.md | `blocks.jsonl` against `offers.jsonl` |
| P82 | A fork that the build or a node lacks shows at once, with its date. Nothing is signed under an unknown one. | gloas.md | The status and the partials, with `unknown_fork_epoch` |
| P83 | A spare serves as soon as the first node loses its execution client. A failing list of proposers stops no attestation. | CHANGELOG; beacon-nodes.md | Spoil those answers beside a dead member, and count the votes |
| P84 | Duties go on beside peers of `943b0e31`, and through a migration, and its folders open whole. | CHANGELOG; runbook.md | P1, P4 and P35 in a fleet that is half of each. A rolling upgrade |
| P85 | One plan or import seats no empty operator in all its committees. `pool broadcast` can be run twice. | CHANGELOG; pool.md | The plan after an admission. Two broadcasts of one file |
| P86 | `splitkey doctor` finds a proxy that refuses large blocks. | beacon-nodes.md | Put one before the node |

## Promised with the chain's log

These were added on 2027-01-08, from safety.md and pool.md. Their lister wrote none of the log's rules, but did write some of those pages.

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P87 | Former members sign nothing from any old disk after a move, a stop or a second import, unless 2f + 1 lie or are deceived. | safety.md | Restore all of them with every other operator off, on nodes that lag or follow a sparse fork. No partial of the old generation |
| P88 | A restart is cleared by the member's own execution node and 2f fellows, whoever else is down. | safety.md; runbook.md | Restart a committee with f members and all other operators dead. P4 from the next epoch |
| P89 | Once a switch has a block, the members finish it with no command. | safety.md; pool.md | Kill the command after its record. The certificate appears, and P4 holds |
| P90 | A running operator does every duty without its execution node. | safety.md | Kill all execution nodes. P4 |
| P91 | A command says its cost first, sends nothing that it cannot pay for, and returns only once its records are final. It outlasts reorgs. | pool.md | Its output and exit against the ledger, with reorgs, dropped transactions and lost finality |
| P92 | No two pools of this release import one key, without `--risk-slashing`. | pool.md | Race two imports, and kill each at every step. Only one deals |
| P93 | A cancellation and a new hot key need no operator and no hot key. | safety.md; pool.md | Run both with all operators off, beside a thief |

## Promised with the migration, ML-KEM and the faster paths

These were added on 2027-01-08. Their lister wrote none of that code, and none of those pages.

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P94 | Operators upgrade in any order, and validators sign throughout. `pool migrate` can be killed and run again. | migration.md | P4 with one fault at a time in a half-upgraded fleet, and with a restart beside a dead member. Kill the command under reorgs |
| P95 | A folder of the earlier release is safe under this one, and finds the migration by itself. | migration.md | Stop a key after the migration, and restore every folder from before it. That key may not vote, and the others must |
| P96 | Traffic between programs of this release is keyed by ML-KEM and X25519 together. No share is dealt on a link without both. | quantum.md | Read the handshakes. Order a resharing to an operator of the earlier release |
| P97 | An operator that sleeps between duties still notices each pause, step of its clock and new record. | safety.md; runbook.md | P13, P15 and P48 on operators with few seats |
| P98 | A large block lands beside a faulty leader, unless links are too thin or too far to copy it in time. Members of the earlier release take part. | safety.md; architecture.md | P4 for proposals of over 272 KiB, with liars, thin uplinks and a mixed fleet |
| P99 | Marks get no validator slashed, and no head signed that no honest node has validated. A lone block costs no duty. | two-steps.md | P1 beside a liar, under lost disks and bait; `late-halves.yaml` |
| P100 | A handover of many keys gives way to duties. | safety.md | P4 in the epoch before a large switch |

## Promised with the keeper and leanXMSS

These were added on 2027-01-08, from what changed after `3fc78cb5`. Their lister wrote none of that code, and none of those pages.

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P101 | Proven marks cost no duty and no right head, but for the page's two cases. A committee with a member of the earlier release uses COMMITs. | two-steps.md | The same seeds as at `3fc78cb5`, with late blocks and liars. P4 in a mixed fleet whose nodes lag |
| P102 | After `splitkey restart`, or a kill or a stall of the worker, a member loses only the time away and its start slot. That holds for all members at once, at an epoch's edge, and without finality. | keeper.md | Every possible duty lands under `only: worker`. P1 under bait |
| P103 | A TPM does the same for a stop, and without finality for a power cut. No old disk is proven. | keeper.md; safety.md | P1 and P10 with `tpm_share`, old disks and bait |
| P104 | The keeper replaces a dead worker at once, and takes its worker with it. `splitkey restart` changes nothing if the settings or the new program are bad. | keeper.md | Signal each process, and list what runs. Spoil each, and compare `run/worker.pid` |
| P105 | A save to the vault is whole or absent after any kill or power cut, and a confirmed one is there. An earlier release's vault opens whole. A backup is whole during saves. | formats.md; runbook.md | Kill members, fill disks and make backups during resharings. Each key must be safe afterwards |
| P106 | Every duty lands across Izar, with any three of four members. After a start, a member signs no block until the key's next period. | izar.md | P1 and P4 with `izar_epoch`, beside a liar |
| P107 | No leaf signs for two uses, from any disk. | safety.md | `uses/` under old disks and bait |
| P108 | A leanXMSS key follows its validator through a move. One old vault, or a lost table, is repaired. | izar.md | P106 after each |
| P109 | No machine holds a ceremony's key. A restart or an old disk costs only leaves, and one liar can only block it. Duties go on meanwhile. | ceremony.md | Kill members and the command. The key must verify and sign, and P4 hold |
| P110 | Once `pool izar check` passes, the fork exits no stake. | registration.md | `crossings.jsonl` |
| P111 | A pool can have 400,000 validators. `cluster.json` is current, also after its index is lost. | CHANGELOG; pool.md | `verify` after killed commands, and with a damaged index |
| P112 | A lost vote or partial is sent again within 1.25 round trips and 640 ms, or 140 ms for a proposal or near a deadline. | network.md | P4 and the longest wait, on far links that lose few packets, with f members dead |
| P113 | Hundreds of operators can start at once, and dead peers do not slow the others' links. | network.md; CHANGELOG | P15 when all restart |
| P114 | A key that a migration has halted never signs a vote or a block again, and can exit. | migration.md | Accept a doubted key, and restore its members |
| P115 | A pool's status names a lock-out, and `pool vouch` ends it. | pool.md | Restart over f members across an epoch's edge, without finality |

## Promised by the rewritten manual

These were added on 2027-01-08, from the brief, the README, SECURITY.md, the changelog and the manual at `86de91b1`, with their later changes. Their lister wrote none of the code or the pages.
It did not read architecture.md, formats.md or the glossary, and of the reference it read only the API and the devnet.

The sources above name pages that are gone. Their subjects are now here:

| Page | Promises |
|---|---|
| README, safety.md | P1 to P5, P7 to P17, P19, P21, P22, P24, P26 to P28, P32, P39 to P41, P44, P45, P49, P50, P68, P69, P87 to P89, P93, P98, P102, P103, P107 |
| operator.md | P18, P23, P29 to P31, P33, P34, P55, P57, P58, P63, P64, P70, P77, P82, P83, P86, P90, P104, P105 |
| pool.md, getting-started.md | P35 to P38, P42, P43, P46 to P48, P51 to P54, P59, P60, P72, P80, P84, P85, P91, P92, P94, P95, P114 |
| SECURITY.md | P65, P67, and P25 without "or stop it" |
| post-quantum.md | P96, P106, P108 to P110 |
| troubleshooting.md, testing.md, the changelog | P56, P62, P74, P75, P111, P115 |
| not spelt out in those pages, but still owed to users | P6, P20, P61, P66, P73, P76, P78, P79, P81, P97, P99 to P101, P112, P113 |

| Id | Promise | Source | How a record checks it |
|---|---|---|---|
| P116 | With 40,000 validators on 600 operators, beside liars and crashes, each duty lands as one valid signature, on the right head, before its deadline. | Brief; README | P1, P4 and P20 on storm.yaml at full size |
| P117 | `pool report` gives each validator's duties and income as the chain had them, also after kills of `pool serve`. It needs no key, and runs beside any command. | accounts.md | The rows against the chain's record |
| P118 | Each amount has the same sum by validator, operator and customer. Each epoch belongs to the customer and the members of that epoch. | accounts.md | Add up the three reports, across a move and a change of customer |
| P119 | Payouts add up exactly to the report's total. A span with a gap is refused, and so is a file with other contents. | accounts.md | Add up the file |
| P120 | An epoch that is not booked never counts as zero: the report fails with `gaps`. A damaged epoch is rebuilt. | accounts.md | Ask for epochs that are not final, or pruned. Tear epochs' files |
| P121 | With `--json`, standard output is one document. The exit code is 0, 64 for a bad command line, or 1, and a failure has a code. | automation.md | Parse it, also for interrupted commands |
| P122 | A repeated command finishes what is left, and does nothing twice. `--batch`, `--up-to-record` and `--replace` name the request. A repeat's deposits are `"new": false`. | automation.md | Interrupt it and repeat it twice. Count validators, deposits and generations |
| P123 | Reading commands run beside a writer, on a consistent copy. | automation.md | Read during a change |
| P124 | `pool settings apply` orders only the difference, and nothing if a row is bad. Customers reach neither the chain nor the operators. | automation.md | The log before and after |
| P125 | A delegated key creates and exits only within its counts, addresses, operators and expiry, and can order nothing else. The operators enforce that, and the log shows each exit. | automation.md; safety.md | Order beyond each limit, also with a program that does not check first |
| P126 | A revocation or a new hot key ends a delegation. The folder writes no deposit for a thief's validators. | automation.md | Order from a copy of the folder that is older than the revocation |
| P127 | An accepted job outlasts a restart. A failed one goes on when it is repeated, and a finished one's result never changes. | automation.md; reference/api.md | Kill the service under clients, and compare all answers |
| P128 | One idempotency key never makes two sets of validators. Another body gets 409, and a restored folder `ordered_elsewhere`. | the same | Race clients under kills, and restore the folder. Count the validators |
| P129 | Only the API's token can order. Off loopback the API needs TLS and a reading token. | automation.md | Give a wrong token, and leave the flags out |
| P130 | `splitkey restore` rebuilds an operator from one backup and its password. A backup of v0.2.0 needs the nodes and pools too. | operator.md | Empty the folder, restore it, and kill another member |
| P131 | `pool exit --save-each` signs only what is missing, and replaces no file. An early exit with a wrong index ends no validator. | integrations.md | Repeat it, and send swapped indices |
| P132 | An operator records each proposal's source, and its value where it knows that. | integrations.md | Its history against `offers.jsonl` |
| P133 | The Helm chart runs one copy of an operator, and keeps its volume. | integrations.md | Upgrade and uninstall on a cluster |
| P134 | A keeper proves no start after its worker has hung for over a minute. | safety.md | Pause the worker that long, across an epoch boundary |
| P135 | No confirmation of a disk revives a halted key. | pool.md | P114, with `vouch` at each member as it starts |
| P136 | No known issue can get a validator slashed, and each has a test that is expected to fail. | limits.md | P1 in each run that shows one |
| P137 | The README's commands work as written, and the commands of performance.md give its figures. | README; performance.md | Run them |

## Where the documents narrow or contradict

| Promise | The brief or the rule | What the documents make of it |
|---|---|---|
| P4, P9 | A faulty member has crashed, is paused or cut off, or lies | safety.md also counts a running, honest, connected member as faulty "while that validator is fenced". Without finality that has no end. The audit's *eligible* leaves those duties out, so `devnet run` says "the promises held" whatever share of them is lost |
| P4 | 99% of duties | safety.md gives up the rest of an epoch after a reshuffle or a change of source, with no faulty member. It gives up an epoch after one lagging node, and says that this "breaks the third promise" |
| P4, P22 | At most f faulty members | safety.md gives up a block of over 272 KiB whose leader fails after its go-ahead. The scenario format has no such excuse for a crash or a pause, and only the simulation's judge has one. gloas.md says the same of the envelope |
| P4, P23 | Duties | safety.md gives up aggregates and contributions beside a Byzantine member (8 of 288), committees of 10 and 13 with split heads and f members down, and every duty of an operator whose spare node has a veto |
| P4, P64 | The rest connected | safety.md gives up hidden operators if the first twelve relays answer pings and relay nothing. network.md lets anybody with the pool's id fill a hidden operator's downlink |
| P4, P94 | At most f faulty members | migration.md gives up a committee in which a member restarts on the earlier release beside f faulty ones, once over f witnesses have upgraded ([M180](../bugs/M180.md)) |
| P4, P9 | A restart may cost time only | safety.md gives up a validator whose members all restart while its switch is due, until the new shares begin. Without finality that has no end |
| P4, P99 | Duties | two-steps.md gives up a vote on two blocks of one slot beside a faulty member, and on a late mark beside a liar ([M190](../bugs/M190.md)) |
| P4, P9, P106 | A restart may cost time only | izar.md gives up a validator's blocks for up to 8 epochs after a move, or after one start beside a faulty member. On a small chain that can last for good ([M250](../bugs/M250.md)) |
| P5 | Never signed late | The audit forgives a partial up to a second and a round trip after the deadline, forgives any lateness if either end is faulty, and has no rule against a late submission |
| P9, P25 | A fault may cost time only | SECURITY.md says that f members cannot stop a validator. safety.md says that they can: a liar counts among the silent members of a lock-out, and can leave a mending or a resharing stopped at its limit |
| P1 | Up to f Byzantine members | safety.md counts them over the validator's whole life. It also counts as Byzantine an honest member that is resumed from a snapshot, or that loses its disk while all its clocks are wrong. `vouch`, `--risk-slashing` and one flag of `pool migrate` can slash |
| P1, P10 | An old disk is an ordinary fault | The CHANGELOG says "any old or empty disk is safe". safety.md says that restored former members sign with their old shares if 2f + 1 of them lie or are deceived, and that an image with the earlier program is deceived |
| P8 | No operator ever holds the whole key | An imported key is whole on the importing machine. Old shares in backups count towards a threshold for ever. With three operators of its own, a thief of the guardian takes every key |
| P11 | Nothing irreplaceable is lost | safety.md lets a key be lost, or left able only to exit, after a handover to members that are then gone. `deposits/` has no second copy |
