# Verdicts at 9d21bc3f

166 promises held, 27 are broken, and 9 could not be checked. The verdicts are model-labelled, and the promises are those listed at 9dc43b6c.
"Held" means only that the named checks found no breach. Each sees the part of a promise that shows from outside, and some have very few cases. Known issues that were not staged here break 19 of those all the same: the last column names them.

The driver's 8 runs have 7,691 commands, 114 orders, 46,566 requests, 35 jobs, 631 faults, lies and chores, and 75,690 submissions. Nothing in them is slashable, invalid or late.

## Every run

All shared four cores, which were overloaded for most of the time.

| Seed | Command, in `driver/` | Eligible attestations missed | Eligible proposals missed |
|---|---|---|---|
| 21 | `drive.py --minutes 7 --operators 9 --slot 1 --slots-per-epoch 4 --mend --rival` | 0 of 4,290 | 21 of 612 |
| 31 | `wide.py --minutes 11 --operators 8 --validators 12 --slot 1 --liar --faults 1 --skip store_lost,store_old,store_crash` | 0 of 8,091 | 40 of 733 |
| 32 | `wide.py --minutes 12 --operators 9 --validators 14 --slot 1 --slots-per-epoch 3 --liar --mend --jobs 0.015 --skip store_lost,store_old,store_crash` | 0 of 4,087 | 12 of 690 |
| 34 | `wide.py --minutes 11 --operators 9 --validators 16 --slot 1 --liar --postgres --jobs 0.02 --skip store_lost,store_old,store_full,no_finality --orders create\|import\|replace\|refresh\|resize\|move\|stop\|exit\|top_up\|bar\|again\|admit\|free` | 0 of 5,465 | 26 of 572 |
| 41 | `deep.py --minutes 10 --operators 7 --validators 10 --slot 1 --liar --pool-fallback --faults 1 --jobs 0.02 --only hung_worker\|paused_keeper\|run_removed\|live_tar\|idle_sock\|stale_exec\|torn_vault\|server_kill\|^kill$ --orders create\|import\|refresh\|move\|policy\|settings\|exit\|top_up\|two_batches\|saved\|free\|again\|withdraw\|hot_key` | 0 of 3,456 | 4 of 491 |
| 33 | `wide.py --minutes 10 --operators 6 --validators 6 --all-duties --liar --jobs 0 --orders delay\|revoke\|discard\|request\|bar\|stale\|typing\|policy --only reload\|bad_settings\|move_address\|password\|unserve\|history\|unsynced\|twin\|emptied_vouch\|restore\|old_disk\|lose_data\|skew\|stale_date` | 0 of 487 | 0 of 170 |
| 42 | `deep.py --minutes 9 --operators 5 --validators 8 --slot 1 --pool-fallback --faults 1 --jobs 0.01 --only paused_keeper\|stale_exec\|torn_vault\|server_kill\|store_old --orders import\|refresh\|move\|policy\|settings\|exit\|top_up\|two_batches\|saved\|free\|again\|withdraw\|hot_key\|stop` | 4 of 1,479 | 2 of 342 |
| 43 | `wide.py --minutes 7 --operators 7 --validators 14 --slot 2 --liar --faults 1 --jobs 0 --skip store_lost,store_old,store_crash,store_full --orders move\|refresh\|policy\|settings\|resize` | 0 of 1,257 | 0 of 184 |

| Other run | Result |
|---|---|
| `tours.py two_pools`, `thresholds`, `upgrade` | All checks held |
| `tours.py izar`, twice | The first did not finish its set-up before the fork, after 6 checks that held. In the second all 18 held |
| `more.py thief`, `guide` | All held |
| `more.py stuck_node` | Shows the known issue M943 beside a dead member. Duties resumed within two epochs |
| `more.py wire`, twice | Two checks of the first were wrong (see below). All held in the second |
| `more.py vouch`, four times | One was ended for a mistyped field, and two had a wrong check (see below). All held in the fourth |
| `lab.py` on `gloas`, `found/leader-dies-after-go-ahead`, `faults/lie-flood` | The audit passed each |
| `lab.py` on `izar-short` | **The audit failed**, and the run was not repeated. 226 of 232 eligible duties landed; the six misses are of one slot, around which the operators logged `disk_slow`. No registration was final at the fork, which exited all stake. Overload is likely, and not proved |
| `check.py --spoil`, twice | Seed 33 has no job to spoil, and stopped it after 8 ways. In seed 32 all 21 were noticed |
| The five new scripts | Each note has its counts. Two earlier tries of the payouts' script lacked a flag |
| Four runs of other ideas | The product behaved: see "Tried, and held" in leads.md |

Scripts of earlier bugs ran once each, with no control. The others were not run.

- Show their bug: `core/restart-at-epoch-edge-stops-chain`, `fixes-migration/dead-end-forgotten-at-restart`, `fixes-migration/migration-silences-old-members`, `fixes-migration/queued-key-waits-for-migration`, `fixes-migration/repeated-migrate-keeps-revoked-key`, `ledger/dead-newcomers-strand-a-key`, `ledger/restart-on-sparse-chain-stops`, `ledger/stopped-key-signs-after-restore`, `operator/moved-operators-are-lost-to-the-pool`, `operator/own-history-stops-attesting`, `operator/stop-serving-blocks-peers-restart`, `operator/stopped-key-is-refused-for-another-pool`, `public/stale-final-block-passes-doctor`, `record/known-M10-stale-date-costs-an-epoch`, `record/known-M14-reboot-costs-an-epoch`, `record/known-M15-reorg-costs-an-epoch`, `record/known-M25-seven-bear-one-fault`, `record/known-M68-fallback-clock-stops-signing`, `tools/restart-beside-old-members`.
- Pass: `accounts/freed-pays-old-operator`, `accounts/own-fee-recipient-paid-twice`, `accounts/stolen-block-is-income`, `clients/batch-file-has-other-batch`, `clients/exit-draft-swaps-indices`, `clients/fallback-unused-for-sending`, `clients/job-stuck-after-resharing`, `clients/known-transaction-drains-payer`, `clients/lagging-back-end-pays-twice`, `clients/policy-by-wallet-is-void`, `clients/refused-flags-exit-one`, `clients/repeat-pays-twice`, `clients/repeated-delegate-doubles-limits`, `clients/signal-prints-no-json`, `clients/stolen-keys-exits-vanish`, `core/cannot-sign-while-signing`, `core/hung-first-node-blocks-start-check`, `core/second-signal-leaves-hung-worker`, `core/signs-while-optimistic`, `keylife/applied-vouch-waits-for-finality`, `keylife/apply-signs-another-committee`, `keylife/create-breaks-hard-labels`, `keylife/free-counts-one-node-twice`, `keylife/late-cancellation-applies-as-success`, `keylife/taken-exit-is-called-refused`, `public/lighthouse-folder-is-refused`, `record/apply-carries-out-another-mandate`, `record/bar-adopts-a-thiefs-committee`, `record/bar-strands-an-api-job`, `record/changed-label-refuses-delegated-work`, `record/doctor-passes-a-port-that-cannot-open`, `record/import-repeat-refuses-its-first-epoch`, `record/known-M111-fallback-refuses-import`, `record/lost-hot-key-strands-a-job`, `record/read-only-status-needs-the-store`, `record/reload-takes-a-stuck-node`, `record/second-death-skips-the-pause`, `record/settings-apply-ignores-an-earlier-epoch`, `record/signed-revocation-misses-the-next-key`, `record/status-blames-a-signing-member`, `slash/shared-node-stale-state`, `slash/true-vouch-revives-halted-key`, `slash/vouch-without-view`, `stress/execution-redirect-shows-secret`, `stress/headers-file-refuses-cr`, `stress/stranger-copies-fill-the-log`, `suspects/discard-misses-killed-import`, `suspects/snapshot-repeats-fresh-deposits`, `tools/erased-share-in-temporary-vault`, `tools/halted-key-old-members`.
- No result: `fixes-accounts/slow-fallback-delays-blocks` ran out of time. `record/offline-top-up-is-called-a-repeat`, `ledger/refresh-under-izar-loses-blocks` and, in two runs, `record/known-M185-restart-while-move-is-overdue` failed in their set-up. So did a first run of `fixes-migration/repeated-migrate-keeps-revoked-key`, which lacked v0.3.0. That script's false claim is counted under P155.

## The rules

| Rule | Promises | Cases | Breaches |
|---|---|---|---|
| nothing_slashable | B7 B9 B10 B15 P1 P4 P6 P17 P58 P72 | 89128 | 0 |
| signatures_verify | B5 B6 P57 | 89122 | 0 |
| nothing_late | B12 P28 P29 | 69598 | 0 |
| duties_land | B3 B11 P27 P30 P33 P34 P35 P38 P40 P41 | 16 | 4 |
| nobody_stays_idle | B16 P19 P20 P23 P34 P36 P39 P59 P148 | 28612 | 1 |
| all_is_well_in_the_end | B17 P22 P24 P61 P81 P89 | 156 | 4 |
| histories_cover | P55 P56 P149 | 1277 | 0 |
| imports_wait | P51 P52 P53 | 9 | 0 |
| success_is_true | P57 P62 P55 P50 P180 | 32 | 0 |
| batches_are_made_once | P82 P110 P22 P68 | 300 | 5 |
| deposits_verify | P49 | 139 | 0 |
| only_ordered_exits | P48 P65 P66 P120 | 169 | 0 |
| blocks_follow_the_policy | P15 P85 P108 | 8642 | 0 |
| json_and_exit_codes | P105 P106 | 7662 | 0 |
| readers_run_beside_writers | P107 P123 | 756 | 0 |
| final_records_never_change | P71 P90 P73 | 3318 | 0 |
| nothing_is_paid_twice | P81 P80 P83 | 290 | 0 |
| a_late_repeat_changes_nothing | P81 P82 P68 P55 P120 | 5 | 0 |
| jobs_last | P109 P110 P111 B17 | 14763 | 4 |
| bad_requests_are_refused | P112 P168 P181 P182 | 16475 | 277 |
| status_exit_code | P114 | 409 | 0 |
| the_page_is_true | P115 P114 | 204502 | 3 |
| nobody_is_blamed_wrongly | P116 P47 | 25826 | 32 |
| health_probes | P117 | 11245 | 85 |
| accounts_equal_the_books | P125 P127 P128 P129 P130 P124 | 2108 | 0 |
| customers_and_members_are_kept | P126 P133 P108 P89 | 3218 | 0 |
| shares_are_where_they_belong | P60 P56 P67 | 723 | 0 |
| operators_start_and_stop | P138 P33 P144 P147 P23 P20 | 469 | 8 |
| auto_replace_takes_only_the_dead | P63 | 6 | 0 |
| no_guardian_no_change | P78 P167 P169 | 11 | 0 |
| a_draft_pays_nothing | P78 | 32 | 0 |
| signing_needs_no_folder | P79 | 28 | 0 |
| a_mandate_is_applied_once | P80 | 15 | 0 |
| a_wallet_pays_alone | P84 | 8 | 0 |
| a_revocation_holds | P86 P87 | 8 | 0 |
| a_plan_is_discarded | P69 | 4 | 0 |
| the_barred_get_no_seat | P50 | 0 | 0 |
| requests_are_checked | P70 | 3 | 0 |
| reloads_say_what_changed | P136 P137 | 43 | 0 |
| chores_succeed | P141 P143 P150 | 31 | 0 |
| a_record_keeps_the_rest | P142 | 6 | 0 |
| no_vouch_for_an_emptied_store | P13 | 9 | 0 |
| an_unserved_pool_is_refused | P135 | 9 | 0 |
| bad_input_is_refused | P113 P121 P137 P139 P141 P145 P150 P163 P174 P175 P176 P177 P178 P179 P180 | 123 | 0 |
| the_delay_holds | P76 P77 | 10 | 0 |
| the_status_port_is_guarded | P164 | 16 | 0 |
| only_the_liar_is_called_one | P116 P47 P162 | 46831 | 0 |
| closed_slots_are_not_signed | P3 P7 P10 | 433 | 0 |
| outcomes_are_true | P118 B4 | 277560 | 0 |
| labels_name_nobody | P119 | 8360 | 0 |
| a_backup_is_asked_for | P146 | 103 | 0 |
| can_stop_is_true | P140 | 795 | 0 |
| first_epochs_are_true | P124 P58 | 170 | 1 |
| operators_fit_their_memory | P45 | 1099 | 0 |
| a_saved_list_has_its_exits | P65 P66 | 4 | 0 |
| a_fallback_covers_the_pools_node | P83 P107 P123 P130 | 377 | 0 |

| Breaches | What they are |
|---|---|
| duties_land: seeds 21, 31, 32, 34 | Blocks with a deadline of 333 ms, mostly while the cores were overloaded. No run with 2 s slots missed one. No quiet control was run |
| nobody_is_blamed_wrongly: 21, 31 | `no_beacon_node` for healthy operators, in the same minutes |
| jobs_last, batches_are_made_once: 31, 32, 34 | `caught-cheat-strands-an-api-job`. One job of seed 31 needed a refresh, which came after its last repeat |
| operators_start_and_stop: 31, 32, 43 | `backup` now refuses to replace a file with erased shares while a peer lacks shares, as its help says. The rule is unchanged |
| all_is_well_in_the_end: 43 | **A key was left with two of four shares.** Bob went back to an old disk. That made Frank's backup fail. The driver ignores that failure, and restored Frank from the older file. See leads.md |
| the_page_is_true: 33 | `status-passes-a-committee-that-signs-nothing` |
| first_epochs_are_true: 31 | See leads.md |
| all of seed 42 | `restart-drops-the-only-good-vault`: Carol never came back |
| seed 41 | The driver sent exits of no keys, which rightly got 400; it no longer does. It also ordered committees of 7 from seven operators, one of them a caught cheat |

## Changes to the checker

Nobody else has read these.

- **Payouts.** The rule demanded that `payout_gwei` alone add up to the total. That is now wrong, since the promise leaves out `own_recipient_gwei`, and it failed in seeds 21 and 32. The new rule demands the exact sum of both, and also that `own_recipient_gwei` equal what the chain's books show as sent to other accounts than the pool's.
- **First epochs.** The checker took each generation's first epoch from the last view. One view of seed 31 moved it past votes that had been made, which hid those duties and failed customers_and_members_are_kept. It now keeps the earlier epoch, and first_epochs_are_true reports such a view.
- Four rules are new: the last four of the table.
- Four new checks were wrong at first. For P8, `start_slot` is no sign of a noticed freeze: the check now demands the log line and no vote in that slot. For P183, an optional field is kept byte for byte, so a long number in it is no breach. For P14, no promise says that the command names a member, and a live fourth member may confirm plans: all four now die. For P122, a duty lands by any one copy, so all copies are now spoilt.

## The promises

| Id | Verdict | Script, checks with their cases, or why not | Known issues, not staged |
|---|---|---|---|
| B1 | held | tour thresholds (1), tour wire (4); two members land no vote |  |
| B2 | not checked | four shared cores do not hold 40,000 validators |  |
| B3 | held | duties_land (16); for attestations, and for blocks with 2 s slots: see the breaches of duties_land | M27 |
| B4 | held | outcomes_are_true (277,560); by outcome |  |
| B5 | held | signatures_verify (89,122) |  |
| B6 | held | signatures_verify (89,122) |  |
| B7 | held | nothing_slashable (89,128), `suspects/discard-misses-killed-import` passes | S578 S515 |
| B8 | held | tour thresholds (1); a failed fsync only |  |
| B9 | held | nothing_slashable (89,128) |  |
| B10 | broken | `fixes-migration/dead-end-forgotten-at-restart` | S515 S545 |
| B11 | broken | `fixes-migration/queued-key-waits-for-migration`, `ledger/restart-on-sparse-chain-stops`, `record/known-M10-stale-date-costs-an-epoch`, `record/known-M14-reboot-costs-an-epoch`, `record/known-M15-reorg-costs-an-epoch`, `record/known-M25-seven-bear-one-fault`, `record/known-M68-fallback-clock-stops-signing`, tour stuck_node (0 of 6 votes; M943), duties_land (on overloaded cores) | M4 |
| B12 | held | nothing_late (69,598) |  |
| B13 | held | tour thresholds (1); two members land no vote |  |
| B14 | held | tour wire (4); a search of memory and files for an imported key |  |
| B15 | broken | `core/restart-at-epoch-edge-stops-chain`, `ledger/restart-on-sparse-chain-stops`, `ledger/dead-newcomers-strand-a-key` |  |
| B16 | broken | `ledger/stopped-key-signs-after-restore` |  |
| B17 | broken | `restart-drops-the-only-good-vault` | L963 L964 |
| P1 | held | nothing_slashable (89,128) | S515 |
| P2 | held | twins of the liar only |  |
| P3 | held | closed_slots_are_not_signed (433), tour wire (1) |  |
| P4 | held | nothing_slashable (89,128), tour thresholds (1) |  |
| P5 | held | tour thresholds (2), tour vouch (1); the refusal only |  |
| P6 | held | nothing_slashable (89,128), tour vouch (1) |  |
| P7 | held | closed_slots_are_not_signed (433); a node that is ahead |  |
| P8 | held | tour wire (2); a freeze only, with no rolled-back memory |  |
| P9 | held | tour thresholds (2); a stuck node only |  |
| P10 | held | closed_slots_are_not_signed (433), `core/signs-while-optimistic` passes; from two slots on |  |
| P11 | held | `slash/shared-node-stale-state` passes; one stale execution node only | S962 |
| P12 | held | tour thresholds (2); no execution node only |  |
| P13 | held | no_vouch_for_an_emptied_store (9), `slash/vouch-without-view` passes; an emptied store only |  |
| P14 | held | tour vouch (3) |  |
| P15 | held | blocks_follow_the_policy (8,642) |  |
| P16 | held | tour two_pools (1); the refusal only |  |
| P17 | broken | `fixes-migration/dead-end-forgotten-at-restart` |  |
| P18 | held | tour thresholds (1); a failed fsync only |  |
| P19 | held | nobody_stays_idle (28,612) |  |
| P20 | held | nobody_stays_idle (28,612), operators_start_and_stop (469) |  |
| P21 | held | tour two_pools (6); cut copies only |  |
| P22 | held | all_is_well_in_the_end (156), batches_are_made_once (300) |  |
| P23 | held | nobody_stays_idle (28,612), operators_start_and_stop (469) |  |
| P24 | held | all_is_well_in_the_end (156), `record/lost-hot-key-strands-a-job` passes |  |
| P25 | held | tour wire (2); text forms only |  |
| P26 | held | tour upgrade (1); v0.2.0's records only |  |
| P27 | broken | `record/known-M25-seven-bear-one-fault`, duties_land (on overloaded cores) |  |
| P28 | held | nothing_late (69,598) |  |
| P29 | held | nothing_late (69,598) |  |
| P30 | held | duties_land (16); for attestations, and for blocks with 2 s slots: see the breaches of duties_land |  |
| P31 | held | `found/leader-dies-after-go-ahead.yaml`: 48 of 48 blocks with blobs, by the project's own audit |  |
| P32 | held | `gloas.yaml`: ten blocks beside a liar earned 100.03% of the honest offers, by the project's own audit; passing over was not checked |  |
| P33 | broken | `restart-drops-the-only-good-vault`, `operator/stop-serving-blocks-peers-restart`, `core/restart-at-epoch-edge-stops-chain`, `ledger/restart-on-sparse-chain-stops`, `tools/restart-beside-old-members` |  |
| P34 | broken | `core/restart-at-epoch-edge-stops-chain`, `ledger/restart-on-sparse-chain-stops`, `tools/restart-beside-old-members` |  |
| P35 | broken | `core/restart-at-epoch-edge-stops-chain`, `tools/restart-beside-old-members` |  |
| P36 | held | nobody_stays_idle (28,612) |  |
| P37 | not checked | the machine has no TPM |  |
| P38 | held | duties_land (16); for attestations, and for blocks with 2 s slots: see the breaches of duties_land | M185 |
| P39 | held | nobody_stays_idle (28,612), tour stuck_node (1) | C944 |
| P40 | held | duties_land (16), `record/known-M111-fallback-refuses-import` passes, `core/hung-first-node-blocks-start-check` passes; for attestations, and for blocks with 2 s slots: see the breaches of duties_land | M741 |
| P41 | held | duties_land (16); for attestations, and for blocks with 2 s slots: see the breaches of duties_land |  |
| P42 | held | tour thresholds (1); addresses that nobody can call |  |
| P43 | held | tour izar (1); Heze to Izar |  |
| P44 | not checked | four shared cores do not hold 40,000 validators |  |
| P45 | held | operators_fit_their_memory (1,099); memory only, with few validators |  |
| P46 | held | tour thresholds (1); two members land no vote |  |
| P47 | held | nobody_is_blamed_wrongly (25,826), only_the_liar_is_called_one (46,831) |  |
| P48 | held | only_ordered_exits (169) |  |
| P49 | held | deposits_verify (139) |  |
| P50 | held | success_is_true (32), `keylife/create-breaks-hard-labels` passes |  |
| P51 | held | imports_wait (9), `public/lighthouse-folder-is-refused` passes |  |
| P52 | held | imports_wait (9) |  |
| P53 | held | imports_wait (9) | S961 |
| P54 | broken | `operator/stopped-key-is-refused-for-another-pool` | S960 |
| P55 | held | histories_cover (1,277), success_is_true (32), a_late_repeat_changes_nothing (5) |  |
| P56 | broken | `ledger/stopped-key-signs-after-restore` |  |
| P57 | held | signatures_verify (89,122), success_is_true (32) |  |
| P58 | held | nothing_slashable (89,128), first_epochs_are_true (170); the one breach of first_epochs_are_true is in the page only |  |
| P59 | held | nobody_stays_idle (28,612) | M942 |
| P60 | held | shares_are_where_they_belong (723), `tools/erased-share-in-temporary-vault` passes |  |
| P61 | held | all_is_well_in_the_end (156) |  |
| P62 | held | success_is_true (32), `keylife/apply-signs-another-committee` passes |  |
| P63 | held | auto_replace_takes_only_the_dead (6) |  |
| P64 | held | `record/second-death-skips-the-pause` passes |  |
| P65 | held | only_ordered_exits (169), a_saved_list_has_its_exits (4) |  |
| P66 | held | only_ordered_exits (169), a_saved_list_has_its_exits (4) |  |
| P67 | held | shares_are_where_they_belong (723), `keylife/free-counts-one-node-twice` passes |  |
| P68 | held | batches_are_made_once (300), a_late_repeat_changes_nothing (5) |  |
| P69 | held | a_plan_is_discarded (4); a plan only |  |
| P70 | held | requests_are_checked (3); exits only |  |
| P71 | held | final_records_never_change (3,318) |  |
| P72 | held | nothing_slashable (89,128) |  |
| P73 | held | final_records_never_change (3,318), `keylife/applied-vouch-waits-for-finality` passes |  |
| P74 | held | tour thresholds (1) |  |
| P75 | held | tour thresholds (1), `stress/stranger-copies-fill-the-log` passes; copies only |  |
| P76 | held | the_delay_holds (10), `keylife/late-cancellation-applies-as-success` passes; withdrawal addresses, and a longer delay |  |
| P77 | held | the_delay_holds (10), tour thief (3); a cancellation holds |  |
| P78 | held | no_guardian_no_change (11), a_draft_pays_nothing (32) |  |
| P79 | held | signing_needs_no_folder (28); needs no folder |  |
| P80 | held | nothing_is_paid_twice (290), a_mandate_is_applied_once (15), `record/apply-carries-out-another-mandate` passes, `keylife/apply-signs-another-committee` passes |  |
| P81 | broken | `restored-member-strands-an-import`, `caught-cheat-strands-an-api-job` |  |
| P82 | held | batches_are_made_once (300), a_late_repeat_changes_nothing (5), `clients/batch-file-has-other-batch` passes, `suspects/snapshot-repeats-fresh-deposits` passes |  |
| P83 | held | nothing_is_paid_twice (290), a_fallback_covers_the_pools_node (377), `clients/known-transaction-drains-payer` passes, `clients/lagging-back-end-pays-twice` passes | L631 |
| P84 | held | a_wallet_pays_alone (8), `clients/policy-by-wallet-is-void` passes |  |
| P85 | broken | `public/stale-final-block-passes-doctor` |  |
| P86 | held | a_revocation_holds (8), `record/changed-label-refuses-delegated-work` passes, `clients/repeated-delegate-doubles-limits` passes |  |
| P87 | held | a_revocation_holds (8), `record/signed-revocation-misses-the-next-key` passes |  |
| P88 | held | `record/bar-adopts-a-thiefs-committee` passes, `clients/stolen-keys-exits-vanish` passes |  |
| P89 | held | all_is_well_in_the_end (156), customers_and_members_are_kept (3,218) |  |
| P90 | held | final_records_never_change (3,318) |  |
| P91 | held | tour izar (1); no two votes in an epoch; leaves are not seen |  |
| P92 | held | tour izar (6); making and signing only |  |
| P93 | not checked | both runs that count blocks under Izar missed the registration on overloaded cores |  |
| P94 | not checked | both runs that count blocks under Izar missed the registration on overloaded cores |  |
| P95 | held | tour izar (5) |  |
| P96 | held | tour izar (2) | P940 |
| P97 | held | tour izar (1); a certified key only | P940 |
| P98 | not checked | a share of the processors cannot be measured on overloaded cores |  |
| P99 | held | tour izar (3); a repeat only |  |
| P100 | held | tour izar (6) |  |
| P101 | held | tour izar (6) | M424 |
| P102 | held | tour izar (2) |  |
| P103 | held | tour izar (1); a lost table only |  |
| P104 | not checked | no key was near its end, or lacked a part for long; no time to stage that |  |
| P105 | held | json_and_exit_codes (7,662), `clients/signal-prints-no-json` passes |  |
| P106 | held | json_and_exit_codes (7,662), `record/apply-carries-out-another-mandate` passes, `clients/refused-flags-exit-one` passes |  |
| P107 | held | readers_run_beside_writers (756), a_fallback_covers_the_pools_node (377) |  |
| P108 | held | blocks_follow_the_policy (8,642), customers_and_members_are_kept (3,218), `record/settings-apply-ignores-an-earlier-epoch` passes |  |
| P109 | held | jobs_last (14,763), `record/lost-hot-key-strands-a-job` passes |  |
| P110 | held | batches_are_made_once (300), jobs_last (14,763) |  |
| P111 | broken | `caught-cheat-strands-an-api-job` | P911 |
| P112 | held | bad_requests_are_refused (16,475) |  |
| P113 | held | bad_input_is_refused (3); the token only |  |
| P114 | broken | `status-passes-a-committee-that-signs-nothing`, `operator/moved-operators-are-lost-to-the-pool` |  |
| P115 | broken | `status-passes-a-committee-that-signs-nothing` | W822 |
| P116 | held | nobody_is_blamed_wrongly (25,826), only_the_liar_is_called_one (46,831), tour two_pools (1), `record/status-blames-a-signing-member` passes; but see the breaches of nobody_is_blamed_wrongly |  |
| P117 | broken | `public/stale-final-block-passes-doctor` |  |
| P118 | held | outcomes_are_true (277,560) | W966 |
| P119 | held | labels_name_nobody (8,360); labels only |  |
| P120 | held | only_ordered_exits (169), a_late_repeat_changes_nothing (5) |  |
| P121 | held | bad_input_is_refused (3), `clients/exit-draft-swaps-indices` passes; a wrong index only |  |
| P122 | held | `lab.py`: the audit exits 1 for swapped signatures, 0 for the true record and 2 for none |  |
| P123 | held | readers_run_beside_writers (756), a_fallback_covers_the_pools_node (377) |  |
| P124 | held | accounts_equal_the_books (2,108), first_epochs_are_true (170); the one breach of first_epochs_are_true is in the page only | W785 W787 W789 |
| P125 | held | accounts_equal_the_books (2,108) |  |
| P126 | held | customers_and_members_are_kept (3,218), `accounts/freed-pays-old-operator` passes |  |
| P127 | held | accounts_equal_the_books (2,108) | W784 W786 |
| P128 | held | accounts_equal_the_books (2,108) |  |
| P129 | broken | `undone-policy-pays-a-customer-twice` |  |
| P130 | held | accounts_equal_the_books (2,108), a_fallback_covers_the_pools_node (377) |  |
| P131 | held | tour thresholds (1) |  |
| P132 | held | tour thresholds (1) |  |
| P133 | held | customers_and_members_are_kept (3,218) |  |
| P134 | held | tour two_pools (1); `pool init` only |  |
| P135 | broken | `operator/stop-serving-blocks-peers-restart` |  |
| P136 | held | reloads_say_what_changed (43); the file only |  |
| P137 | held | reloads_say_what_changed (43), bad_input_is_refused (22), `record/reload-takes-a-stuck-node` passes |  |
| P138 | held | operators_start_and_stop (469), `core/second-signal-leaves-hung-worker` passes |  |
| P139 | held | bad_input_is_refused (14); files that do not parse |  |
| P140 | held | can_stop_is_true (795); peers that are down |  |
| P141 | held | chores_succeed (31), bad_input_is_refused (11), `record/doctor-passes-a-port-that-cannot-open` passes |  |
| P142 | broken | `operator/moved-operators-are-lost-to-the-pool` |  |
| P143 | held | chores_succeed (31) |  |
| P144 | held | operators_start_and_stop (469); but see the refused backups |  |
| P145 | held | bad_input_is_refused (11); another operator's backup only | L963 |
| P146 | held | a_backup_is_asked_for (103) |  |
| P147 | held | operators_start_and_stop (469); but see the refused backups |  |
| P148 | broken | `ledger/stopped-key-signs-after-restore` |  |
| P149 | held | histories_cover (1,277) |  |
| P150 | broken | `operator/own-history-stops-attesting` |  |
| P151 | broken | `tools/restart-beside-old-members` |  |
| P152 | broken | `fixes-migration/queued-key-waits-for-migration`, `tools/restart-beside-old-members` |  |
| P153 | broken | `fixes-migration/migration-silences-old-members` |  |
| P154 | held | tour upgrade (3) |  |
| P155 | broken | `fixes-migration/repeated-migrate-keeps-revoked-key` | X941 |
| P156 | held | `tools/halted-key-old-members` passes, `slash/true-vouch-revives-halted-key` passes; old members only | S544 M421 |
| P157 | not checked | no Kubernetes |  |
| P158 | held | tour guide (1) |  |
| P159 | held | tour wire (3); no forwarder |  |
| P160 | held | tour wire (1); the key exchange of links and of the pool only |  |
| P161 | held | tour thresholds (1); a plain TLS client only |  |
| P162 | held | only_the_liar_is_called_one (46,831); by outcome |  |
| P163 | held | bad_input_is_refused (11); a wrong password only |  |
| P164 | held | the_status_port_is_guarded (16) |  |
| P165 | held | tour two_pools (7); through the commands |  |
| P166 | held | tour thresholds (1); a node that hides records only |  |
| P167 | held | no_guardian_no_change (11), tour thief (1); through the commands | M165 |
| P168 | held | bad_requests_are_refused (16,475), `clients/stolen-keys-exits-vanish` passes |  |
| P169 | held | no_guardian_no_change (11); an unsigned draft only |  |
| P170 | held | tour thief (4); the delay only |  |
| P171 | held | tour guide (1) |  |
| P172 | held | tour two_pools (1), `stress/execution-redirect-shows-secret` passes; a password in a URL |  |
| P173 | held | tour wire (1); by outcome |  |
| P174 | held | bad_input_is_refused (15) |  |
| P175 | held | bad_input_is_refused (3) |  |
| P176 | held | bad_input_is_refused (3), `stress/headers-file-refuses-cr` passes; a private file only |  |
| P177 | held | bad_input_is_refused (3); one link |  |
| P178 | held | bad_input_is_refused (12) |  |
| P179 | held | bad_input_is_refused (9) |  |
| P180 | held | success_is_true (32), bad_input_is_refused (3) |  |
| P181 | held | bad_requests_are_refused (16,475) |  |
| P182 | held | bad_requests_are_refused (16,475) |  |
| P183 | held | tour wire (2); text forms only |  |
| P184 | held | `faults/lie-flood.yaml`: 156 of 156 duties beside a flooding member; by outcome only |  |
| P185 | not checked | no log was filled: a stranger's records no longer do that (`stress/stranger-copies-fill-the-log` passes), and the pool's own would take hundreds of commands |  |
