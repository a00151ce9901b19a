# What v0.4.0 promises, and what the last check says of each

**2027-01-10 · commit c37c2f30 · holds**

**Result:** Of 222 promises: 167 held, 26 partly held, 17 not checked, 12 broken by known issues.

A model that wrote none of the code listed these from the brief, the standing rules, the documents and the programs' help. B and P were listed for v0.3.0, and are reworded where today's documents differ. N came since v0.3.1. The numbers are not those of [the first list](promises.md).
f is 1 of 4, or 2 of 7, and each promise of safety has [its assumptions](../../docs/safety.md#assumptions).

The verdicts come from three checks on real processes: [duties under Fulu and Gloas](last-check-duties.md), whose rules and plays are named in `code`; [Izar](izar-last-check.md); and [the pool, its stores and the arithmetic](arithmetic-stores-and-pools.md).

- **Held:** a check tried to break it, and did not. **Partly held:** the same, for the part that the row names.
- **Broken by known issues:** the [README](../../README.md#known-issues) lists cases in which it fails.
- **Not checked:** none of the three looked. The project's own tests may cover it, and [an earlier run](cases/record/verdicts-d9c4c293.md) has a verdict on most.

The brief asks for more than the documents promise in these points:

| The brief | The documents |
|---|---|
| 99% of duties land beside f faults (B11) | A member that awaits its plan or its start check counts as faulty, and the known issues lose duties with no more than f |
| An attestation is due in 4 s (B3) | It is due 4 s after the wait for the block ends, or 3 s under Gloas |
| Nothing is signed late (B12) | A signature can arrive late if the network holds it, or its process is paused just then |
| Safe beside f Byzantine members (B7) | f counts over a validator's life, and includes twins, snapshots, and old disks whose clocks are all wrong |
| No machine holds a key (B1) | An imported key is whole where it is imported. Under Izar, two members that collude in a ceremony learn the key |
| A fault costs only time (B15) | Without finality, that time can last until a person vouches for a disk |

## The brief and the standing rules

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| B1 | No single machine holds a validator's key or can sign for it alone. | the brief | held | The pool's driver (tours-thresholds) |
| B2 | The network serves 40,000 validators on 600 operators, in committees of 4 or 7, with about 300 committees an operator and about 1,250 attestations in each 12 s slot. | the brief | not checked | the largest play has 1,280 validators, and another 40 operators. [Performance](../../docs/performance.md) has the runs at full size |
| B3 | An attestation is due within 4 seconds, and block proposals are served too. | the brief | held | `duties_land` and `heads_are_right`, by the deadlines of P29. The pool's driver (duties_land) |
| B4 | For each duty the committee agrees on the value by a QBFT-style instance, while some members crash or lie, before any member releases a partial signature. | the brief | held | `members_sign_one_value`. Whether a decision came first is not seen. The pool's driver (outcomes_are_true) |
| B5 | Any 3 of 4, or 5 of 7, partials of a key's Shamir shares combine into one normal validator signature. | the brief | held | `signatures_verify`, in committees of 4 and 7. The pool's driver (signatures_verify) |
| B6 | A simulated chain issues duties on a slot clock, and judges every submitted signature against the slashing rules. | the brief | held | the chain slashed the planted conflict, and refused no signature that blst takes. The pool's driver (signatures_verify) |
| B7 | With up to f Byzantine members of 3f + 1, the chain never sees a double proposal, double vote or surround vote, while machines crash, pause, restart or are cut off. | the brief | held | `nothing_slashable`, which also counts what liars could have completed. Also under Izar. The pool's driver (nothing_slashable, fleet-in_place, releases-V010) |
| B8 | An operator releases a partial only after the decided value is fsynced to its slashing-protection store. | the brief | held | `fsync_comes_first`. The power cuts are the lab's, on a disk in memory. The pool's driver (tours-thresholds, releases-V010, releases-V020) |
| B9 | After any restart, also in mid-slot, an operator refuses anything that conflicts with that store. | the brief | held | `no_member_contradicts_itself`. The pool's driver (nothing_slashable, releases-V010, releases-V020) |
| B10 | A restore from an old disk image leads to no conflicting signature. | the brief | held | `nothing_slashable`, with old, empty and corrupt disks under each kind of bait. The pool's driver (nothing_slashable, releases-V010, releases-V020) |
| B11 | With at most f faulty members and the rest connected, at least 99% of duties land before their deadline, also when one slow or lying operator sits in 300 committees. | the brief | broken by known issues | with recovering members counted as faulty, 99% landed. With no recovery excused, [several plays land less](last-check-duties.md#the-runs). The pool's driver (duties_land, fleet-in_place). Known issues: M2300 M943 M68 M15 M69 M14 M250 M4 M200 M27 M95 M2340 M2701 M424 M1160 M2320 M39 M190 M1162 C944 M10 M25 C1882 |
| B12 | An undecided duty is skipped, and never signed late. | the brief | partly held | `nothing_late` failed once, in a stall of the machine: partials that were signed in time reached one member 0.4 s late. The pool's driver (nothing_late) |
| B13 | Fewer than the threshold of shares never yield a valid signature. | the brief | held | `too_few_sign_nothing` saw no duty land beside two dead members of four. No set of shares was tried. The pool's driver (tours-thresholds) |
| B14 | No operator ever holds the whole key. | the brief | held | The pool's driver (more-wire), at 9c2a9575 only |
| B15 | "Killing, pausing, cutting off or restarting a node may cost time, but never a right answer." | the standing rules | broken by known issues | no wrong answer in any play, and `nobody_stays_out`. The pool's driver (nothing_slashable). Known issues: C541 C1894 |
| B16 | "A node that comes back with an old or empty disk catches up before it votes or answers." | the standing rules | held | `nothing_slashable` and `nobody_stays_out`, for duties. The pool's driver (nobody_stays_idle) |
| B17 | "Never lose data that was confirmed as saved, or data that can't be replaced." | the standing rules | held | `fsync_comes_first`, for the slashing store. The pool's driver (jobs_last, all_is_well_in_the_end, releases-V010) |

## Safety

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P1 | Nothing slashable is signed if at most f members are Byzantine over the validator's life, however many others crash, pause, are cut off, or return with an old, empty or corrupt disk or one that ignores fsync. | docs/safety.md; README.md | held | `nothing_slashable`. The pool's driver (nothing_slashable) |
| P2 | Safety holds with a twin, rolled-back memory or TPM, or all clocks wrong with an old or empty disk, as long as such members and the liars number at most f. | docs/safety.md | partly held | `nothing_slashable` beside resumed snapshots. No TPM was rolled back |
| P3 | An operator signs nothing in or before the slot of a start, and a stall of over a second or a jump of a clock counts as a start. | docs/safety.md | held | `the_slot_of_a_start_is_closed`. The pool's driver (closed_slots_are_not_signed) |
| P4 | A validator attests only with the one slot and source of its fsynced epoch plan, and a process with an unproven start writes no plan for the epoch of that start. | docs/safety.md | held | no member signed two votes for an epoch on one disk, and no pair was slashable over all disks. Plans are not seen. The pool's driver (nothing_slashable, tours-thresholds) |
| P5 | A member with no plan waits, or adopts a plan that 2f + 1 others confirm. | docs/safety.md | held | by its outcome, beside `false_history`. The pool's driver (tours-thresholds) |
| P6 | No plan has a source under one that may have been signed, and after a start only 2f + 1 other members can lower that bound. | docs/safety.md | held | `nothing_slashable`, under the bait `surround`. The pool's driver (nothing_slashable) |
| P7 | Nothing is signed while any beacon node without `#clock=off` is over 1 s ahead or 2 s behind; a silent node keeps that veto for 32 slots. | docs/safety.md | held | the logs of `clocks` and `snapshots` show the veto. No rule looks for it. The pool's driver (closed_slots_are_not_signed) |
| P8 | A resumed snapshot notices a forward jump or late timer of over a second at once, and clocks that stood still before it begins another slot. It is then as safe as after an unproven restart. | docs/safety.md | held | `snapshots`, whose clocks stand still in a stopped process. No real machine was resumed. The pool's driver (more-wire), at 9c2a9575 only |
| P9 | A member attests only to the source and target that its own node names, but for the target in an epoch's first slot, and no committee signs a head that no honest member's node has validated. | docs/safety.md | held | `votes_rest_on_own_nodes`, for heads and sources. No node followed another chain. The pool's driver (tours-thresholds) |
| P10 | An operator signs nothing while all its nodes are syncing or optimistic, or under a fork that it does not know. | docs/safety.md | held | a member gave no vote while its node was silent. No only node was syncing or optimistic. The pool's driver (closed_slots_are_not_signed) |
| P11 | With at most f liars, a move or a stop slashes only if 2f + 1 members lie or are deceived by both of their nodes, and one of them is restored from an old disk. | docs/safety.md | not checked |  |
| P12 | After every start a member plans nothing for a generation until 2f peers share its view that no switch ends it, its keeper keeps the pass, 2f + 1 peers report a later plan, or it finds a sealed plan. | docs/safety.md | held | The pool's driver (tours-thresholds) |
| P13 | `splitkey vouch` is refused for an emptied store, gives no plan for the epoch of the start, and does not pass the start check. | docs/troubleshooting.md; help | held | The pool's driver (no_vouch_for_an_emptied_store), at 9c2a9575 only |
| P14 | `pool vouch` frees only processes that started before the present epoch, and a member whose store is newer than its share refuses it. | help | held | The pool's driver (more-vouch), at 9c2a9575 only |
| P15 | Members refuse a block that pays another than the fee recipient, but for a blinded block before Gloas, and under Gloas the least bid is never waived either. | docs/safety.md; docs/architecture.md | held | `blocks_pay_the_pool_and_are_revealed`. No liar tried for the fees. The pool's driver (blocks_follow_the_policy) |
| P16 | On a network that is not built in, an operator takes its chain spec only once a person or a fingerprint has confirmed it, and a pool's chain spec never changes. | docs/operator.md | held | The pool's driver (tours-two_pools) |
| P17 | None of the known issues is known to get a validator slashed. | docs/limits.md | held | The pool's driver (nothing_slashable) |

## Durability

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P18 | A partial leaves an operator only after its value is checked, recorded and fsynced, and the clock has been read again. | docs/safety.md | held | `fsync_comes_first`. The pool's driver (tours-thresholds, releases-V010, releases-V020) |
| P19 | After a failed write nothing is signed until the store is written to a new file, and signing resumes by itself once the disk works. | docs/safety.md; docs/reference/outcomes.md | held | no partial from a full disk, and `nobody_stays_out`. The pool's driver (nobody_stays_idle) |
| P20 | A torn last write of the slashing store is dropped; any other damage sets the file aside, warns of `store_set_aside`, and is treated as an empty disk. | docs/safety.md; docs/reference/concerns.md | held | a corrupt store was set aside, and its member signed again. The pool's driver (nobody_stays_idle, operators_start_and_stop, manual-operator) |
| P21 | A vault drops only a torn change past its mark, so a cut copy never reads as an earlier state, nor a mixture of two copies as a third. | docs/reference/formats.md | held | The pool's driver (tours-two_pools) |
| P22 | A deposit is written only once its record is final and every member has its share on disk. | help | held | The pool's driver (batches_are_made_once, all_is_well_in_the_end) |
| P23 | A lost `data/`, or a lost or damaged copy of a pool's log, loses nothing: the operator fetches the log and catches up. | docs/operator.md; docs/reference/formats.md | held | The pool's driver (nobody_stays_idle, operators_start_and_stop) |
| P24 | A lost `pool.db` or `cluster.json` is rebuilt from the log, a lost `definition.json` is copied from an operator, and a lost `pool.vault` is replaced by `pool hot-key`. | docs/pool.md | held | The pool's driver (all_is_well_in_the_end, manual-api, manual-owner) |
| P25 | A record that lacks a required field is refused, so a lost signing limit or doppelganger check never reads as "allowed". | docs/formats.md | held | The pool's driver (more-wire), at 9c2a9575 only |
| P26 | A build keeps unknown optional fields byte for byte, and every later build verifies a lasting record as it was signed. | docs/formats.md | held | The pool's driver (releases-V010, releases-V020, releases-V030) |

## Liveness

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P27 | With at most f faulty members and the rest connected, 99% of duties land in time, if healthy nodes agree on source and target, a round trip fits a round, and a block reaches f others in time. | docs/safety.md | broken by known issues | `duties_land` held in every play. The README lists the cases that break it. The pool's driver (duties_land). Known issues: M25 |
| P28 | No duty is signed late: a signature is held against its deadline before each write. | docs/safety.md | partly held | `nothing_late` failed once, in a stall of the machine: partials that were signed in time reached one member 0.4 s late. The pool's driver (nothing_late) |
| P29 | With 12 s slots a block is due at 4 s, an attestation or sync message at 8 s and an aggregate at 12 s; under Gloas a block at 3 s and an attestation at 6 s. | docs/architecture.md | held | for blocks, attestations and envelopes, at 12 s and in proportion for shorter slots. The pool's driver (nothing_late) |
| P30 | An attestation's first round has no leader, so a dead or lying member holds nobody up. | docs/architecture.md | held | by its outcome, in `dense`. The pool's driver (duties_land) |
| P31 | A healthy member can submit each decided block of up to 272 KiB. Under Gloas a faulty leader of a larger one costs only the payload's fees, once 2f + 1 members that are up run this release. | docs/safety.md; docs/architecture.md | broken by known issues | M2701. [M2700](../bugs/M2700.md) is fixed |
| P32 | Under Gloas a Byzantine leader can keep at most 3% of a bid that over f members have, or 25% late in the slot, and a leader of an invalid block is passed over for 18 days or until the others restart. | docs/safety.md; docs/architecture.md | partly held | a leader with a false or withheld envelope was passed over until the others restarted. No liar tried for the bids |
| P33 | `splitkey restart` and a worker's crash cost at most a slot, even without finality. | CHANGELOG.md; docs/operator.md | held | `duties_land`, after kills of the worker while the chain finalised. The pool's driver (operators_start_and_stop, duties_land, tours-two_pools) |
| P34 | An operator that returns in the same epoch with its disk, or with proof from its keeper or TPM, attests within two slots, with no finality. | docs/operator.md | partly held | `duties_land`. Twice a block was lost in the slot after, for want of its preferences. The pool's driver (nobody_stays_idle, duties_land) |
| P35 | After a proven start no validator waits for a plan, however many members restart, but for the listed kinds of start. | docs/safety.md | held | The pool's driver (duties_land) |
| P36 | An operator that returns in a later epoch, or with an old or empty disk, attests once 2f + 1 others confirm its plans, usually in a slot or two, or else in the next epoch if the chain finalises. | docs/operator.md | held | `duties_land` and `nobody_stays_out`, by the next epoch. The pool's driver (nobody_stays_idle, manual-operator) |
| P37 | A TPM keeps the proof through a stop or a clean reboot, and without finality through a power cut; virtual machines are refused. | docs/operator.md | held | The pool's driver (rest-machine), at 9c2a9575 only |
| P38 | While the pool's machine is down or the chain does not finalise, changes wait and running operators keep signing. | docs/pool.md; docs/safety.md | broken by known issues | The pool's driver (duties_land). Known issues: M942 |
| P39 | On a chain that finalises, duties resume within two epochs of a beacon node's last wrong answer, but for the three listed exceptions. | docs/safety.md | held | `duties_land`, after baits and hung nodes. The pool's driver (nobody_stays_idle) |
| P40 | The operator asks the next beacon node after a failure or 250 ms of silence and publishes to all, and while the first is healthy a fallback's wrong answers, other than its clock, cost no duty. | docs/operator.md; docs/safety.md | held | a fallback took over in `old-nodes`. The pool's driver (duties_land) |
| P41 | An operator whose execution node is down or lies keeps signing while it runs on; with none, it signs no exit. | docs/operator.md; SECURITY.md | held | The pool's driver (duties_land) |
| P42 | Operators behind NAT link through any reachable operator with no setup, two forwarders bear the loss of one, and links use TCP alone where UDP is blocked. | docs/operator.md | held | `forwarders` and `forwarders-liar`. UDP was not blocked. The pool's driver (tours-thresholds) |
| P43 | The operator signs for Electra, Fulu, Gloas, Heze and Izar, crosses each fork while it runs, and warns of `fork_ahead` with the date for an unknown one. | docs/operator.md | held | every play crosses from Fulu to Gloas or begins there. Also under Izar |
| P44 | With 40,000 validators on three simulated continents, beside liars and crashes, duties land within the README's figures, at its cost in CPU. | README.md; docs/performance.md | not checked | see B2 |
| P45 | An operator needs one core, 512 MiB, 1 GiB of disk and 20 Mbit/s up, and a pool can have 400,000 validators. | docs/operator.md; CHANGELOG.md | not checked |  |

## Key life

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P46 | In a DKG nobody ever knows the key, the pool never sees a share, and fewer than 2f + 1 shares never sign. | docs/safety.md; docs/architecture.md | held | The pool's driver (tours-thresholds) |
| P47 | An absent or cheating member of a DKG fails only its own committees and is named, and a proved cheat gets no new seats. | docs/pool.md; help | held | The pool's driver (only_the_liar_is_called_one) |
| P48 | An operator deals a share, or signs an exit or a top-up, only for a mandate, and signs a first deposit only to a listed withdrawal address. | docs/safety.md | held | The pool's driver (only_ordered_exits) |
| P49 | `splitkey verify` checks offline the log, the mandate and members' signatures of each validator, its share keys, and that each deposit pays that validator's address. | help | held | The pool's driver (deposits_verify, manual-owner, releases-V010) |
| P50 | A new committee has at most f members with one value of a hard label, keeps within capacity, and has no barred, retired or cut-off operator. | docs/pool.md; help | held | The pool's driver (success_is_true) |
| P51 | `pool import` reads EIP-2335 keystores as Lighthouse, Lodestar, Nimbus, Prysm and Teku keep them, with an EIP-3076 history or the Keymanager API's answer, or with `--no-history`. | docs/pool.md | held | The pool's driver (imports_wait) |
| P52 | An import's history binds its members and every later generation. | docs/safety.md | held | The pool's driver (imports_wait) |
| P53 | An imported key signs only after two epochs with no attestation by it, cannot be reshared before that, and stays stopped once reported live until it is imported again. | docs/pool.md; docs/safety.md | held | The pool's driver (manual-life, dropped, imports_wait) |
| P54 | An import deals only once its claim is final, so no other pool can import the key until `pool stop` releases it, and only the whole key can write a claim. | docs/pool.md; help | held | The pool's driver (dropped, tours-two_pools) |
| P55 | `pool stop` needs the whole key, says "Stopped" only once the certificate exists, and exports a history that covers all that the pool has signed or will sign, again on a repeat. | docs/pool.md; docs/safety.md; help | held | The pool's driver (histories_cover, success_is_true, a_late_repeat_changes_nothing) |
| P56 | Members stop signing four epochs after a stop's block and erase their shares, and that pool can never import the key again. | help | held | The pool's driver (shares_are_where_they_belong, histories_cover, manual-life) |
| P57 | A resharing keeps the public key, needs a threshold of the committee and nothing from the replaced member, needs no restart, and makes shares that do not combine with the old ones. | docs/pool.md; help | broken by known issues | `handover` refreshed every key beside a liar and a silent node. The pool's driver (signatures_verify, success_is_true, releases-V010). Known issues: C541 |
| P58 | New shares sign only over the certificate's watermark, four epochs after the switch's block at the earliest, and old shares only under it. | docs/safety.md | held | `signatures_verify` holds a sample of the partials to the shares of their epoch. The pool's driver (nothing_slashable, first_epochs_are_true) |
| P59 | Once a switch's record is sent, the members finish the handover without the pool, and nothing undoes it. | docs/safety.md; help | held | The pool's driver (nobody_stays_idle) |
| P60 | Old shares are erased once, and only once, every new member has proved its share, and `pool status` lists who has not confirmed that. | docs/pool.md; docs/safety.md | held | The pool's driver (shares_are_where_they_belong, manual-owner) |
| P61 | A resharing with a member that is down is as a rule refused without `--without`, and `pool refresh` gives a share again to a member that lacks one. | docs/pool.md | held | The pool's driver (all_is_well_in_the_end) |
| P62 | `pool replace` moves all of an operator's seats and retires it, `move` gives exactly the named members, `resize` the named size, and `rebalance --dry-run` changes nothing. | docs/pool.md; help | held | The pool's driver (success_is_true, manual-owner) |
| P63 | Auto-replace unseats a member only if 2f + 1 members have found it dead or lying for `--after`, never a linked honest or merely slow one, and nobody in a wide outage. | docs/safety.md; docs/pool.md | held | The pool's driver (auto_replace_takes_only_the_dead, fleet-orders), at 9c2a9575 only |
| P64 | Auto-replace fills at most f seats of a committee and replaces one operator in each pause, yields to the guardian's mandate, and ends with `--withdraw` or a new guardian. | docs/safety.md; docs/pool.md | not checked |  |
| P65 | A threshold of members signs an exit with no gas, under a mandate that lasts an hour, or seven days with an offline guardian, and a repeat signs only exits that are neither on the chain nor saved. | docs/pool.md; help | held | The pool's driver (only_ordered_exits) |
| P66 | A saved exit never expires and outlives any resharing, and `pool broadcast` sends it with no key or operator. | help | held | The pool's driver (only_ordered_exits, manual-owner) |
| P67 | `pool free` frees only validators whose withdrawal is final by two nodes, unless `--one-node`, and a member erases its share only when all its own nodes agree. | docs/safety.md; help | held | The pool's driver (shares_are_where_they_belong, manual-life) |
| P68 | `pool top-up` writes a deposit only for a validator that the chain shows with its first deposit's address, and a repeat writes or names the same file. | help | held | The pool's driver (batches_are_made_once, a_late_repeat_changes_nothing) |
| P69 | `pool discard` withdraws the plan and each mandate with no switch, and erases no share. | help | held | The pool's driver (fleet-orders), at 9c2a9575 only |
| P70 | `pool request` sends nothing, and writes nothing if the head state shows that the chain would ignore one of the requests. | docs/post-quantum.md; help | held | The pool's driver (fleet-orders), at 9c2a9575 only |

## The pool's log

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P71 | Every reader gives each record the same verdict, by block time: it counts whole or is void, and no restored disk rolls the log back. | docs/safety.md; docs/formats.md | held | The pool's driver (final_records_never_change) |
| P72 | No two commands give a key to two committees, whatever the pool's store holds and however many copies of the pool run. | docs/safety.md | held | The pool's driver (nothing_slashable, dropped) |
| P73 | A record counts once final, but a new hot key, a cancellation, a confirmation of disks, an import's history and an order to deal count from their block. | docs/safety.md | held | The pool's driver (final_records_never_change) |
| P74 | A node that leaves a record out is noticed, and any operator's copy can stand in for a node that has dropped old blocks. | docs/formats.md | held | The pool's driver (tours-thresholds) |
| P75 | A record is void if neither the hot key nor a guardian key sealed it, if it repeats a counted body, or if it is over 4 KiB under a guardian key or past its hot key's allowance. | docs/formats.md | held | The pool's driver (tours-thresholds) |
| P76 | A new operator, guardian, withdrawal address or shorter delay waits for the delay (72 h by default) and can be cancelled meanwhile; a longer delay holds at once. | docs/pool.md; help | held | The pool's driver (the_delay_holds), at 9c2a9575 only |
| P77 | `pool hot-key` and `pool cancel` need no hot key and no operator, and a new hot key revokes every delegated key. | docs/troubleshooting.md; help | held | The pool's driver (the_delay_holds, more-thief), at 9c2a9575 only |
| P78 | A command with too few guardian keys changes nothing, writes a draft and fails, and a new guardian ends every waiting mandate. | docs/pool.md | held | The pool's driver (a_draft_pays_nothing) |
| P79 | `pool sign` needs no network or folder, lists every committee, and refuses a resharing that lacks the log's proof of how many members are new. | help | held | The pool's driver (signing_needs_no_folder) |
| P80 | `pool apply` signs nothing, carries out each mandate once however often it runs, and refuses a draft that another mandate has made stale. | help | held | The pool's driver (nothing_is_paid_twice, a_mandate_is_applied_once) |
| P81 | An interrupted command, run again, finishes what is left and pays for nothing twice, given `--batch`, `--up-to-record` or `--replace` where a repeat could mean "once more". | docs/automation.md; docs/pool.md | held | The pool's driver (nothing_is_paid_twice, all_is_well_in_the_end, a_late_repeat_changes_nothing) |
| P82 | A batch is planned and made once, whenever and in whichever folder it is repeated, and a repeat names the same deposits with `"new": false`. | docs/automation.md; help | held | The pool's driver (batches_are_made_once, a_late_repeat_changes_nothing, routine-delegation) |
| P83 | A command quotes its cost, sends nothing if the account cannot pay, offers at most `--max-gas-price`, resends after a reorg, and fails after 15 epochs with no block. | docs/pool.md | held | The pool's driver (nothing_is_paid_twice) |
| P84 | With `--transactions` a command sends nothing, and goes on when it is run again after another wallet has sent the file in order within 15 epochs. | docs/pool.md | held | The pool's driver (a_wallet_pays_alone) |
| P85 | A policy starts at least four epochs ahead, at the same epoch for every member, and `pool policy`, `rule` and `guardian` keep what the flags do not name. | docs/pool.md; CHANGELOG.md | held | The pool's driver (blocks_follow_the_policy, manual-life) |
| P86 | Operators hold a delegated key to its counts, expiry, addresses, operators and least size, and refuse it every order but creation and exit; work beyond the limits becomes a draft. | docs/automation.md; help | partly held | the tour `delegation`, through the honest program; no thief asked the operators |
| P87 | A revocation's draft never goes stale, and it binds a member from its block, or within five epochs if the member's node has stopped or left the chain. | help | partly held | the tour `delegation`; not with a stopped node |
| P88 | After a theft, `pool delegations KEY` lists each validator that the key exited, and the folder writes no deposit for the thief's validators. | docs/automation.md | partly held | the tour `delegation` lists the exits; no thief's deposits were tried |
| P89 | Folders that share a PostgreSQL store share the placement, deposits and customers and take turns; the store holds no secret, and an empty one can replace it. | docs/pool.md | held | The pool's driver (customers_and_members_are_kept, all_is_well_in_the_end) |
| P90 | `pool log` needs no key, prints the records oldest first with block times in UTC, marks void ones, and only counts strangers'. | help | held | The pool's driver (final_records_never_change, manual-life) |

## Izar

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P91 | No leaf of a leanXMSS key signs twice, under the assumptions of safety. | docs/safety.md | held | Izar: no leaf had two uses, nor was a used one offered again, beside a liar that calls every leaf unused, old disks, rolled-back guards, a move and v0.3.1 |
| P92 | Four members make a leanXMSS key together, any three sign, and none holds it; one member can block a ceremony, but can neither learn nor spoil the key. | docs/post-quantum.md | partly held | Izar: a key was made beside a cheating member and kills, and signed; that nobody learns it was not checked |
| P93 | No process plans the epoch of its start, and any other leaf signs only after the start check, in a process that has had its seat since the leaf's period began or has regained the leaf. | docs/post-quantum.md | held | Izar: no partial in a start's slots, and every older leaf had three words, two certificates or a note |
| P94 | An unused leaf lasts 8 periods, so a key signs 8 blocks at once, or 6 beside an absent member, and one a period in the long run. | docs/post-quantum.md | not checked |  |
| P95 | `pool izar plan` changes nothing, and chooses as few targets as the cap allows, each active, with four members and its sources' withdrawal address. | docs/post-quantum.md; help | partly held | Izar: one target and seven sources crossed the fork; no choice among targets was checked |
| P96 | An interrupted `pool izar create` leaves the members working, a second run collects the keys with no guardian, and a member's restart costs about 256 leaves. | docs/post-quantum.md; help | partly held | Izar: ceremonies outlasted three kills and an older copy; the pool's command was not interrupted |
| P97 | A ceremony is abandoned after 20 tries or a day with no progress, `pool izar abandon` never touches a certified key, and a validator's key is never replaced. | help | not checked |  |
| P98 | Ceremonies yield the network and half of the processors to duties. | docs/post-quantum.md | partly held | Izar: duties landed beside a full link, and the cap held (94 of 100 Mbit/s); the share of processors was not measured. M2720 fixed |
| P99 | `pool izar register` sends nothing and writes only what the chain lacks or has wrong; a public network needs `--first-only` in the last 1,000 epochs, and mainnet `--accept-unaudited`. | help | partly held | Izar: its transactions took a pool across; no refusal was tried |
| P100 | `pool izar check` fails unless every registration is right and final, and names each validator's fate. | help | partly held | Izar: it passed once all was final, and the fork bore it out; no wrong registration was tried |
| P101 | After the fork attestations, blocks, envelopes, preferences and builder auths go on, `pool exit`, `create` and `top-up` refuse, and `pool stop` refuses a target from its registration on. | docs/post-quantum.md | partly held | Izar: duties go on, and exit and top-up refuse; create and stop were not typed |
| P102 | The key follows `replace`, `move`, `refresh` and auto-replace, with four members, at most one changed and no second seat for an operator; the leaver erases only once all four have proved their secrets. | docs/post-quantum.md | partly held | Izar: the key followed pool replace beside a liar and old disks; refresh, auto-replace and the leaver's erasing were not checked |
| P103 | Three members repair one whose vault is from before the key, and a lost table comes from a peer or from the pool's copy. | docs/post-quantum.md | partly held | Izar: a lost table came from a peer through kills and false parts; a vault's repair was not checked |
| P104 | `pool status` names each member that lacks its part, and the status asks for renewal 180 days ahead or once members have left two seats. | docs/post-quantum.md | not checked |  |

## Clients and APIs

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P105 | With `--json` every command prints one document on standard output and all else on standard error, and a failure adds `error` with a listed code. | docs/automation.md | held | The pool's driver (json_and_exit_codes) |
| P106 | The exit code is 0 on success, 64 for a refused command line, 1 for any other failure, and 2 for a crash. | docs/automation.md | held | The pool's driver (json_and_exit_codes) |
| P107 | Reading commands run beside a writer on a consistent copy of the store, and a second writer fails with `busy`. | docs/automation.md | held | The pool's driver (readers_run_beside_writers, manual-owner) |
| P108 | `pool settings apply` orders only the difference and leaves missing rows and columns alone; with any bad row it names the line and applies nothing. | docs/automation.md | held | The pool's driver (blocks_follow_the_policy, customers_and_members_are_kept, manual-owner) |
| P109 | An API job is on disk before its 202, and outlasts a restart. | docs/reference/api.md | held | The pool's driver (jobs_last, manual-api) |
| P110 | One idempotency key and body give one job for the pool's life and never two sets of validators, even from a restored folder; another body gets 409. | docs/reference/api.md | held | The pool's driver (jobs_last, batches_are_made_once, manual-api) |
| P111 | Jobs run one at a time, exits first; a done job's result never changes, and the same request resumes a failed job where it stopped. | docs/reference/api.md | held | The pool's driver (jobs_last, manual-api) |
| P112 | Job routes need the API token, and refuse with the listed statuses and codes, such as 401 `unauthorized`, 403 `read_only` and 409 `not_done`. | docs/reference/api.md | held | The pool's driver (bad_requests_are_refused, manual-api) |
| P113 | Beyond loopback `pool serve` needs `--token-file`, and with `--api-token-file` also `--tls-cert`, whose renewal needs no restart. | help | held | The pool's driver (manual-api) |
| P114 | `pool status` exits 1 if a validator cannot be shown to sign, and `--read-only` needs only `definition.json` and the nodes, takes no lock and saves nothing. | docs/pool.md; help | broken by known issues | The pool's driver (the_page_is_true, status_exit_code, manual-operator). Known issues: P542 |
| P115 | The pool's page shows operators' problems, blocks and slashings within two slots, balances each epoch and attestations after two epochs, and what is unknown is left out, never zero. | docs/pool.md; docs/reference/pool-status.md | held | The pool's driver (the_page_is_true) |
| P116 | A complaint counts only if more than f members make it, and the scorecard takes the (f + 1)th worst report, so liars cannot blame an honest operator. | docs/pool.md; docs/troubleshooting.md | partly held | The pool's driver; its first run had one untraced `no_beacon_node` in 2,062 readings, on busy cores |
| P117 | `/healthz` is 200 unless the operator hangs, `/readyz` is 503 with any problem, and the status, page, metrics and `doctor` show one list of concerns. | docs/operator.md; docs/reference/concerns.md | held | The pool's driver (health_probes, manual-operator) |
| P118 | Each known duty gets one outcome at its deadline, and a slot with a miss leaves one log line with the reason, the members at fault and the fix. | docs/reference/outcomes.md; docs/troubleshooting.md | held | The pool's driver (outcomes_are_true) |
| P119 | The operator's alert rules page within 15 minutes of any problem, and no metric's label names a validator or a peer. | docs/operator.md; docs/reference/metrics.md | held | The pool's driver (labels_name_nobody, manual-operator) |
| P120 | `pool exit --save-each` writes one owner-only `INDEX-0xKEY.json` a validator in the ejector's format, and a repeat verifies them, signs only missing ones and replaces none. | docs/integrations.md | held | The pool's driver (only_ordered_exits, a_late_repeat_changes_nothing, manual-owner) |
| P121 | An exit by `--first-index` names Capella's first epoch, is refused for an index that is given out, and with a wrong index ends no validator. | docs/integrations.md | held | The pool's driver (bad_input_is_refused), at 9c2a9575 only |
| P122 | `devnet` judges a run from its record alone and checks every signature itself; it exits 0 if no rule broke, 1 if one did, and 2 if it could not run. | docs/reference/scenarios.md; help | not checked |  |

## Accounts

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P123 | `pool report` needs no key, runs beside any command, and first books what is missing. | docs/accounts.md | held | The pool's driver (readers_run_beside_writers, manual-life) |
| P124 | Both ends of a span count, a date stands for the epochs that begin on that day in UTC, and an imported or stopped validator counts only while the pool may sign for it. | docs/accounts.md | held | The pool's driver (accounts_equal_the_books, first_epochs_are_true) |
| P125 | `total_gwei` is `consensus_gwei` plus `execution_gwei`, with no deposit, withdrawal or gas in it, and each amount has the same sum by validator, operator and customer. | docs/accounts.md | broken by known issues | The pool's driver (accounts_equal_the_books). Known issues: P1823 |
| P126 | Each epoch belongs to the customer and members of that epoch; a first customer gets the whole history, and a later one counts from the next epoch or `--customers-from`. | docs/accounts.md; docs/automation.md | held | The pool's driver (customers_and_members_are_kept) |
| P127 | A block's value is its priority fees, a builder's last transaction, or a bid with any payment made; a bid with no payload counts only if the chain paid it. | docs/accounts.md | held | The pool's driver (accounts_equal_the_books) |
| P128 | All figures are integers, JSON gives amounts as strings, and CSV marks with an apostrophe a number of over 15 digits and any text that a spreadsheet would run or convert. | docs/accounts.md | held | The pool's driver (accounts_equal_the_books, manual-owner) |
| P129 | Payouts round each fee down, take none from a loss, and add up exactly to the total; a span with a gap, or an existing file with other contents, is refused. | docs/accounts.md | held | The pool's driver (accounts_equal_the_books, manual-owner) |
| P130 | An epoch that is not booked never counts as zero: the report gives `epochs_missing`, names each gap and fails with `gaps`. | docs/accounts.md | held | The pool's driver (accounts_equal_the_books, manual-owner) |
| P131 | Each epoch's file appears whole and never changes, so the folder can be copied at any time and filled from another machine's. | docs/accounts.md | held | The pool's driver (tours-thresholds) |
| P132 | `pool serve` checks every file daily, and rebuilds a damaged epoch from its sums or from the nodes. | docs/accounts.md | held | The pool's driver (tours-thresholds) |
| P133 | Customers take no guardian and no gas, and reach neither the chain nor the operators. | docs/automation.md | held | The pool's driver (customers_and_members_are_kept, manual-owner) |

## Operator's tools: running, backup, restore, upgrade, migration

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P134 | The same `init` or `pool init` again changes nothing, and an interrupted `join` or `pool setup` goes on when it is run again. | help | held | The pool's driver (tours-two_pools, manual-operator) |
| P135 | `splitkey serve` takes effect while the operator runs; after `--stop` it refuses all of that pool's requests, and goes on with its validators' duties. | help | held | The pool's driver (tours-two_pools, an_unserved_pool_is_refused) |
| P136 | A flag beats a variable, which beats `config.yaml`, also at a reload, and a reload names the settings that need a restart. | docs/operator.md; docs/reference/settings.md | held | The pool's driver (manual-operator, reloads_say_what_changed) |
| P137 | A reload changes nothing if the file is bad, a new beacon node has the wrong network or clock, or no working node would be left. | docs/operator.md | held | The pool's driver (bad_input_is_refused, reloads_say_what_changed) |
| P138 | SIGTERM stops the operator after the slot's duties and within four slots, a second signal stops it at once, and the keeper replaces a worker that dies. | help | held | The pool's driver (operators_start_and_stop, manual-operator) |
| P139 | `splitkey restart` changes nothing if `config.yaml` is bad or the new program cannot run under this keeper. | help | held | The pool's driver (bad_input_is_refused) |
| P140 | `status --can-stop` exits 1 if a validator would stop, a proposal falls in the time, a short absence spans an epoch boundary, the operator is someone's only forwarder, or it cannot tell. | docs/operator.md | broken by known issues | it said no across an epoch's edge, and beside liars. `can_stop_is_true` and the tour `absences`, but for the known issue P2801 |
| P141 | `splitkey doctor` changes nothing, runs beside the operator, and fails if the next start would, but not on a warning. | docs/operator.md; help | held | The pool's driver (chores_succeed, manual-operator, bad_input_is_refused) |
| P142 | `splitkey record` keeps what its flags do not name, and peers and pools learn a new address by themselves while one reachable operator stays put. | docs/operator.md; help | held | The pool's driver (manual-life) |
| P143 | An interrupted `splitkey password` leaves the vault with either the old password or the new one. | help | held | The pool's driver (chores_succeed) |
| P144 | `splitkey backup` runs beside the operator, writes the vault, settings, record and definitions encrypted, and checks that the copy opens. | docs/operator.md; help | held | The pool's driver (operators_start_and_stop, manual-operator) |
| P145 | `backup` replaces only an earlier backup of the same operator, and keeps one with a share that the vault lacks. | help | held | The pool's driver (bad_input_is_refused, manual-operator) |
| P146 | The status warns of `needs_backup` after each change of shares or signing limits, until a backup has run. | docs/reference/concerns.md | held | The pool's driver (a_backup_is_asked_for, manual-operator) |
| P147 | `splitkey restore` rebuilds an operator from one backup and its password with no network, replaces no vault, refuses a folder with a slashing store, and changes nothing on a repeat. | help | held | The pool's driver (operators_start_and_stop, manual-operator, releases-V010) |
| P148 | A restored operator catches up before it signs, learns of any move or stop since the backup, and counts later shares as `lacking_shares`. | docs/operator.md; help | held | The pool's driver (nobody_stays_idle, releases-V010, releases-V020) |
| P149 | `slashing export` covers all that the operator's validators could have signed until now, unless `--disk-only`. | help | held | The pool's driver (histories_cover) |
| P150 | `slashing import` needs the operator stopped, only raises watermarks, goes into the vault too, and asks first if the history reaches into the future. | help | held | The pool's driver (chores_succeed) |
| P151 | A release works beside the one before it and converts its files, and refuses any version of a file that it does not list. | docs/operator.md; help | broken by known issues | The pool's driver (fleet-in_place, releases-V010, releases-V020). Known issues: C1882 |
| P152 | Duties continue throughout the upgrade from v0.3.1, if the changelog's steps are followed. | CHANGELOG.md; docs/pool.md | partly held | see N10 |
| P153 | An operator on this release signs nothing but exits for a pool that has not migrated, and refuses that upgrade without `--accept-downtime`. | docs/pool.md; docs/operator.md | held | The pool's driver (releases-V010, releases-V020, releases-V030) |
| P154 | `pool migrate` waits for every operator that is not named as gone, watches the chain, and needs `--stopped` for imported keys. | docs/pool.md | held | The pool's driver (releases-V010, releases-V020) |
| P155 | Operators and other copies of the folder find the migration on the chain by themselves, and the command lists the moves, mandates and policy that it has ended. | docs/pool.md | held | The pool's driver (releases-V010, releases-V020) |
| P156 | `pool migrate` stops when it cannot establish who holds a key and names the flag that overrules it, and a halted key never attests or proposes again but can exit. | docs/pool.md | not checked |  |
| P157 | The Helm chart runs one pod as user 65532, with a read-only root, on a volume that `helm uninstall` keeps. | docs/integrations.md | not checked |  |
| P158 | The commands of "Try it on one machine" make a pool, five operators and three attesting validators in about two minutes, with no Ethereum node. | docs/getting-started.md | held | The pool's driver (more-guide), at 9c2a9575 only |

## Security

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P159 | The network or a forwarder can neither read nor forge a frame, and a forged or repeated datagram is refused. | SECURITY.md; docs/architecture.md | held | The pool's driver (more-wire), at 9c2a9575 only |
| P160 | Links, a pool's connections and invitations use `X25519MLKEM768`, and deals X-Wing; a call to or from v0.2.0 uses X25519 and carries only the old log. | docs/post-quantum.md | held | The pool's driver (more-wire), at 9c2a9575 only |
| P161 | A stranger at an operator's port cannot make a request, begin TLS or use up a peer's or pool's handshakes, and costs one or two signature checks. | SECURITY.md | held | The pool's driver (tours-thresholds) |
| P162 | Up to f members can neither get a validator slashed nor learn its key, and fewer than 2f + 1 cannot learn a BLS key. | SECURITY.md | held | nothing slashable, and `nobody_crashes`. Nobody tried for a key. The pool's driver (only_the_liar_is_called_one) |
| P163 | A folder or a backup gives no share without the password, which Argon2id with 256 MiB guards. | SECURITY.md | held | The pool's driver (manual-operator, bad_input_is_refused) |
| P164 | The status port cannot `vouch` or `reload` without the folder's token, and answers 403 to a host name that is not listed. | SECURITY.md; docs/reference/settings.md | held | The pool's driver (the_status_port_is_guarded), at 9c2a9575 only |
| P165 | A pool cannot sign with, move or exit another pool's validators at an operator that serves both. | SECURITY.md | held | The pool's driver (tours-two_pools) |
| P166 | No execution node can forge a mandate or a switch, and the pool's cannot make members act on a record that their own nodes lack. | SECURITY.md | held | The pool's driver (tours-thresholds) |
| P167 | The hot key alone cannot learn a share, choose a member, exit a validator, redirect fees or hold up its own replacement. | docs/safety.md | broken by known issues | The pool's driver (no_guardian_no_change, more-thief), at 9c2a9575 only. Known issues: M165 |
| P168 | The API's token cannot choose a member or a fee recipient, and a delegated key cannot move a share, redirect fees or hide an exit from the log. | docs/safety.md | held | The pool's driver (bad_requests_are_refused) |
| P169 | One guardian key of several can order nothing, and write access to the pool's store forges no mandate, record or certificate. | docs/safety.md | held | The pool's driver (no_guardian_no_change), at 9c2a9575 only |
| P170 | A thief of the guardian cannot admit an operator, add a withdrawal address or change the guardian before the delay, and can never change a validator's withdrawal address. | docs/safety.md | held | The pool's driver (more-thief), at 9c2a9575 only |
| P171 | An invitation's link pins the pool's TLS key, admits nobody without a confirmed code, and ends with its command. | docs/getting-started.md | held | The pool's driver (more-guide), at 9c2a9575 only |
| P172 | Logs show only a node's host and port, redirects are not followed, and a holder of the pool's definition never gets an operator's node URLs. | docs/operator.md | held | The pool's driver (tours-two_pools) |
| P173 | The signing table gives blst's signatures, `signing_table: off` keeps shares out of it, and logs and certificates are always checked by blst. | SECURITY.md | held | drawn batches against blst, with and without IFMA |

## Limits on input

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| P174 | A number is decimal (`010` is ten) and may have underscores; `0x`, commas, points, units and a minus are refused. | docs/reference/commands.md | held | The pool's driver (manual-owner) |
| P175 | Two different files or accounts for a one-value flag are refused; otherwise the last counts, and the command says so. | docs/reference/commands.md | held | The pool's driver (manual-sweep, bad_input_is_refused), at 9c2a9575 only |
| P176 | A text file may be UTF-8, or UTF-16 with a byte order mark, with any line endings, and a password file must be private or a pipe. | docs/reference/commands.md | held | The pool's driver (manual-operator, manual-owner) |
| P177 | No command saves through or over a symbolic link, and `keys.vault` must not be one. | docs/reference/commands.md | held | The pool's driver (manual-operator) |
| P178 | The zero address and an implausible epoch are refused, as is a gas limit outside 30,000,000 to 1,000,000,000, other than 0 for the default. | CHANGELOG.md; docs/pool.md | held | The pool's driver (manual-inputs, bad_input_is_refused), at 9c2a9575 only |
| P179 | A policy has at most 16 builders with ASCII hosts, a least bid of at most 100 ETH, and a block delay of at most 1.5 s. | docs/pool.md | held | The pool's driver (bad_input_is_refused, manual-inputs), at 9c2a9575 only |
| P180 | A committee has 4, 7, 10 or 13 members, `max_clock_skew` is at most 500 ms, and a checksum catches a mistyped guardian key. | docs/reference/settings.md; help | held | The pool's driver (success_is_true) |
| P181 | An API request has 1 to 2,048 validators, graffiti of at most 32 bytes, and an idempotency key of 1 to 128 letters, digits and `._:-`. | docs/reference/api.md | held | The pool's driver (bad_requests_are_refused, manual-api) |
| P182 | An API body of over 256 KiB gets 413, a job beyond 1,000 waiting gets 429, and a page has at most 1,000 entries. | docs/reference/api.md | held | The pool's driver (bad_requests_are_refused, manual-api) |
| P183 | A record is refused unless it encodes again to the same bytes, a text form with a missing, doubled or unknown key is refused, and a decoder allocates at most 64 bytes for each byte read, plus a small fixed amount. | docs/formats.md | held | `nobody_crashes`, beside spoilt frames of the newer kinds. The pool's driver (more-wire), at 9c2a9575 only |
| P184 | A frame has at most 64 KiB and a block body 16 MiB, a peer that stays over its budget is closed, and a forwarder passes at most 2 MiB a second for a key and 8 for all. | docs/architecture.md | not checked |  |
| P185 | At an operator with several pools each log takes at most `pool_log_mib`, with a warning at three quarters. | docs/reference/settings.md | held | The pool's driver (rest-log_room), at 9c2a9575 only |

## New since v0.3.1

| Id | Promise | Source | Verdict | By what |
|---|---|---|---|---|
| N1 | An attestation's record is as a rule synced as its slot begins, and a partial still leaves only after its fsync. | docs/safety.md | held | `fsync_comes_first` in `ahead` |
| N2 | A member whose node is silent never attests, but lends its share to blocks, on the word of f + 1 others that the slot has just begun. | docs/safety.md | held | `lenders` and `handover` |
| N3 | A snapshot that a prompt node would show lends nothing. | docs/safety.md | held | `the_slot_of_a_start_is_closed` in `snapshots` |
| N4 | If all of a member's own clocks are wrong, its peers' keep it from what an earlier image has had time for, unless 2f are as far behind or lie. They can only hold it back. | docs/safety.md | partly held | a liar's false clocks held nobody back. No member's own clocks were all wrong. Also under Izar |
| N5 | A member whose node's gossip is late gets the block from a peer, and its node validates that as ever. | docs/architecture.md | held | `late-nodes` |
| N6 | A link goes round a broken route, through other operators. | CHANGELOG.md; docs/operator.md | held | `detours` |
| N7 | Blocks land beside slow uplinks and slow or lagging nodes, and members can pass over a leader whose link is slow or whose parent is stale. | CHANGELOG.md; docs/architecture.md | partly held | `slow-leaders`. No leader's node lagged |
| N8 | A yes from `status --can-stop` reserves the absence, so that no member or forwarder that would stop a validator together with it hears yes. | docs/operator.md | held | `forwarders`, for two forwarders beside a lying guest. The tour `absences`: one yes in each of 30 races of six fellows; it outlasts a kill |
| N9 | An upgraded fallback takes over from a first node that lacks a fork, after some missed slots. No fallback's false fork costs a duty. | docs/operator.md; docs/safety.md | partly held | `old-nodes` lost the slots up to the first block after the fork, and broke `signatures_verify` in them. No fallback lied |
| N10 | Operators of v0.3.1 work beside this release. | CHANGELOG.md | broken by known issues | `mixed` and `storm` held; M2701. Also under Izar. The jobs `upgrade` and `fleet-in_place`, beside v0.3.1's programs |
| N11 | A copy that runs from two seconds after a worker's death causes no double vote. | docs/safety.md | not checked |  |
| N12 | An operator proves each pool's log against its beacon node, so an execution node alone cannot deceive it. | docs/safety.md | not checked |  |
| N13 | After `pool upgrade`, members that restart keep signing while nothing finalises, and a sealed plan delays a handover by one epoch at most. | docs/safety.md; CHANGELOG.md | not checked |  |
| N14 | Under Izar, two members that were down together sign blocks again from reserves, and a process that stalls within the next slot keeps its leaves. | docs/post-quantum.md | held | Izar: reserves signed only with all four and came back on two certificates; stalls kept leaves only under a note. How soon was not judged, and a bug planted in the note was caught in only one run of five |
| N15 | In a pool of 16 or more, no new committee has more than f members of one colour, and `pool waves` lists who can upgrade together. | docs/pool.md | partly held | [the waves](tenfold-on-one-machine.md), in their authors' own runs |
| N16 | `splitkey doctor` rehearses the present and the next fork, signs nothing, and the pool sees who has passed. | docs/operator.md | partly held | `doctor` passes a sound node; no faulty one was rehearsed |
| N17 | A running operator mends a removed vault, and `splitkey restore` takes a copy that was cut short. | CHANGELOG.md | partly held | the tour `vaults`: a removed, cut or changed vault is mended in about a minute; no restore from a cut copy |
| N18 | A file of deposits or requests says whether an earlier command has written it, and a delegated order gets only one deposit. | docs/automation.md; CHANGELOG.md | partly held | `first`, then `repeat` for a delegated batch |
| N19 | `pool izar register` works before Heze, and the validators of another system can be consolidated into a pool without their keys. | docs/post-quantum.md; docs/integrations.md | not checked |  |
| N20 | A pool of 2,000 operators starts and restarts. | CHANGELOG.md | not checked |  |
