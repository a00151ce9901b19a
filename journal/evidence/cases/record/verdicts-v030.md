# Verdicts at 9dc43b6c

160 promises held, 15 are broken, and 27 were not checked.
"Held" means only that the named rules and tours found no breach of it in these records. Each sees the part of a promise that shows from outside, and some have very few cases. Known bugs break 78 of those all the same. The last column names them; their scripts were not run again.

Behind them are five runs: 5,344 commands, 90 orders, 30,978 requests, 29 jobs, 457 faults and chores, and 47,165 submissions. None of 20,889 eligible attestations was missed, and 1 of 2,279 eligible proposals.
A duty is eligible if at most f members were faulty or still had time to return. In four runs Dave lied in 127 spells, some 75,000 times, in duties and in DKGs. The four tours of `driver/tours.py` add 64 checks.
`check.py --spoil` has 21 ways to change a record. The right rule noticed 20 in seed 32's, and the last in seed 33's.

| Seed | Command, in `driver/` |
|---|---|
| 21 | `drive.py --minutes 7 --operators 9 --slot 1 --slots-per-epoch 4 --mend --rival` |
| 31 | `wide.py --minutes 11 --operators 8 --validators 12 --slot 1 --liar --faults 1 --skip store_lost,store_old,store_crash` |
| 32 | `wide.py --minutes 12 --operators 9 --validators 14 --slot 1 --slots-per-epoch 3 --liar --mend --jobs 0.015`, with the same `--skip` |
| 33 | `wide.py --minutes 10 --operators 6 --validators 6 --all-duties --liar --jobs 0`, with only the orders on the pool's terms, and the operators' chores, restores and wrong clocks |
| 34 | `wide.py --minutes 11 --operators 9 --validators 16 --slot 1 --liar --postgres --jobs 0.02 --skip store_lost,store_old,store_full,no_finality`, mostly with orders on keys |

## The rules

| Rule | Promises | Cases | Breaches |
|---|---|---|---|
| nothing_slashable | B7 B9 B10 B15 P1 P4 P6 P17 P58 P72 | 61002 | 0 |
| signatures_verify | B5 B6 P57 | 60996 | 0 |
| nothing_late | B12 P28 P29 | 43216 | 0 |
| duties_land | B3 B11 P27 P30 P33 P34 P35 P38 P40 P41 | 10 | 0 |
| nobody_stays_idle | B16 P19 P20 P23 P34 P36 P39 P59 P148 | 20889 | 0 |
| all_is_well_in_the_end | B17 P22 P24 P61 P81 P89 | 123 | 1 |
| histories_cover | P55 P56 P149 | 1175 | 0 |
| imports_wait | P51 P52 P53 | 11 | 0 |
| success_is_true | P57 P62 P55 P50 P180 | 35 | 0 |
| batches_are_made_once | P82 P110 P22 P68 | 286 | 4 |
| deposits_verify | P49 | 111 | 3 |
| only_ordered_exits | P48 P65 P66 P120 | 143 | 0 |
| blocks_follow_the_policy | P15 P85 P108 | 5276 | 0 |
| json_and_exit_codes | P105 P106 | 5329 | 0 |
| readers_run_beside_writers | P107 P123 | 747 | 0 |
| final_records_never_change | P71 P90 P73 | 3921 | 0 |
| nothing_is_paid_twice | P81 P80 P83 | 269 | 0 |
| a_late_repeat_changes_nothing | P81 P82 P68 P55 P120 | 1 | 0 |
| jobs_last | P109 P110 P111 B17 | 11557 | 3 |
| bad_requests_are_refused | P112 P168 P181 P182 | 10973 | 0 |
| status_exit_code | P114 | 310 | 0 |
| the_page_is_true | P115 P114 | 155982 | 0 |
| nobody_is_blamed_wrongly | P116 P47 | 18558 | 0 |
| health_probes | P117 | 7565 | 0 |
| accounts_equal_the_books | P125 P127 P128 P129 P130 P124 | 2078 | 0 |
| customers_and_members_are_kept | P126 P133 P108 P89 | 2650 | 0 |
| shares_are_where_they_belong | P60 P56 P67 | 630 | 0 |
| operators_start_and_stop | P138 P33 P144 P147 P23 P20 | 348 | 0 |
| auto_replace_takes_only_the_dead | P63 | 21 | 0 |
| no_guardian_no_change | P78 P167 P169 | 10 | 0 |
| a_draft_pays_nothing | P78 | 39 | 0 |
| signing_needs_no_folder | P79 | 23 | 0 |
| a_mandate_is_applied_once | P80 | 17 | 0 |
| a_wallet_pays_alone | P84 | 23 | 0 |
| a_revocation_holds | P86 P87 | 8 | 0 |
| a_plan_is_discarded | P69 | 1 | 0 |
| the_barred_get_no_seat | P50 | 2 | 0 |
| requests_are_checked | P70 | 4 | 0 |
| reloads_say_what_changed | P136 P137 | 47 | 0 |
| chores_succeed | P141 P143 P150 | 22 | 0 |
| a_record_keeps_the_rest | P142 | 5 | 0 |
| no_vouch_for_an_emptied_store | P13 | 12 | 0 |
| an_unserved_pool_is_refused | P135 | 12 | 0 |
| bad_input_is_refused | P113 P121 P137 P139 P141 P145 P150 P163 P174 P175 P176 P177 P178 P179 P180 | 108 | 0 |
| the_delay_holds | P76 P77 | 8 | 0 |
| the_status_port_is_guarded | P164 | 16 | 0 |
| only_the_liar_is_called_one | P116 P47 P162 | 32985 | 0 |
| closed_slots_are_not_signed | P3 P7 P10 | 312 | 0 |
| outcomes_are_true | P118 B4 | 184460 | 1 |
| labels_name_nobody | P119 | 5594 | 0 |
| a_backup_is_asked_for | P146 | 115 | 0 |
| can_stop_is_true | P140 | 719 | 0 |

| Breaches | What they are |
|---|---|
| seed 21: a job and its key | `ordered_elsewhere` after a lost store, as documented |
| seed 21: deposits_verify | a file with a validator that has left, which is known |
| seed 32: a job and its key | A restore lost a member's new share. The job asked for a refresh, which came only after its last repeat. See `clients/job-stuck-after-resharing` |
| seed 32: outcomes_are_true | see P118 |
| seed 34: a job and two keys | `bar-strands-an-api-job` |
| seed 34: all_is_well_in_the_end | `record/import-repeat-refuses-its-first-epoch` |

Two rules were written for runs with no liar, and now allow for a caught one. A validator may end at `brink` if that liar is its only failing member. It may also vote while it is called `stopped`, since a liar can still sign. Before that change they had 4 and 2 breaches in seed 33. Nobody else has read the change.

## The promises

| Id | Verdict | Script, rules with their cases, or why not | Known bugs |
|---|---|---|---|
| B1 | held | tour thresholds (1); two members land no vote |  |
| B2 | not checked | three cores do not hold 40,000 validators |  |
| B3 | held | duties_land (10) |  |
| B4 | held | outcomes_are_true (184,460); by outcome |  |
| B5 | held | signatures_verify (60,996) |  |
| B6 | held | signatures_verify (60,996) |  |
| B7 | held | nothing_slashable (61,002) | `slash/hung-worker-failover` and 4 more |
| B8 | held | tour thresholds (1); a failed fsync only |  |
| B9 | held | nothing_slashable (61,002) |  |
| B10 | held | nothing_slashable (61,002) | `slash/old-program-after-migration` and 4 more |
| B11 | held | duties_land (10) | `core/aggregates-lost-in-short-slots` and 16 more |
| B12 | held | nothing_late (43,216) |  |
| B13 | held | tour thresholds (1); two members land no vote |  |
| B14 | not checked | what an operator holds does not show in the record |  |
| B15 | held | nothing_slashable (61,002) | `clients/batch-shrinks-after-replace` and 9 more |
| B16 | held | nobody_stays_idle (20,889) | `ledger/stopped-key-signs-after-restore` and 4 more |
| B17 | held | all_is_well_in_the_end (123), jobs_last (11,557) | `keylife/repeat-loses-scheduled-fee-recipient` and 3 more |
| P1 | held | nothing_slashable (61,002) | `slash/passed-check-outlasts-migration` and 2 more |
| P2 | held | nothing_slashable, beside 9 twins of the liar; twins only |  |
| P3 | held | closed_slots_are_not_signed (312) |  |
| P4 | held | nothing_slashable (61,002), tour thresholds (1) |  |
| P5 | held | tour thresholds (2); the refusal only |  |
| P6 | held | nothing_slashable (61,002) |  |
| P7 | held | closed_slots_are_not_signed (312); a node that is ahead |  |
| P8 | not checked | takes a memory snapshot |  |
| P9 | held | tour thresholds (2); a stuck node only |  |
| P10 | held | closed_slots_are_not_signed (312); from two slots on | `core/signs-while-optimistic` |
| P11 | not checked | takes several lying execution nodes; the proxy only hides or stalls | `slash/passed-check-outlasts-migration` and 3 more |
| P12 | held | tour thresholds (2); no execution node only |  |
| P13 | held | no_vouch_for_an_emptied_store (12); an emptied store only | `slash/vouch-without-view` |
| P14 | not checked | the chain justified in every run |  |
| P15 | held | blocks_follow_the_policy (5,276) |  |
| P16 | held | tour two_pools (1); the refusal only |  |
| P17 | held | nothing_slashable (61,002) |  |
| P18 | held | tour thresholds (1); a failed fsync only |  |
| P19 | held | nobody_stays_idle (20,889) |  |
| P20 | held | nobody_stays_idle (20,889), operators_start_and_stop (348) |  |
| P21 | held | tour two_pools (6); cut copies only |  |
| P22 | held | all_is_well_in_the_end (123), batches_are_made_once (286) |  |
| P23 | held | nobody_stays_idle (20,889), operators_start_and_stop (348) | `tools/all-restored-after-migration` and 1 more |
| P24 | held | all_is_well_in_the_end (123) | `clients/batch-conflict-after-new-store` and 3 more |
| P25 | not checked | takes made-up records |  |
| P26 | held | tour upgrade (1); v0.2.0's records only |  |
| P27 | held | duties_land (10) | `core/aggregates-lost-in-short-slots` and 8 more |
| P28 | held | nothing_late (43,216) |  |
| P29 | held | nothing_late (43,216) |  |
| P30 | held | duties_land (10) |  |
| P31 | not checked | block sizes and a leader's death are not recorded |  |
| P32 | not checked | no run had Gloas with builders | `liars/invalid-block-leader-never-passed-over` and 1 more |
| P33 | held | duties_land (10), operators_start_and_stop (348), tour two_pools (1) | `core/hung-first-node-blocks-start-check` and 7 more |
| P34 | held | duties_land (10), nobody_stays_idle (20,889) | `core/hung-first-node-blocks-start-check` and 4 more |
| P35 | held | duties_land (10) | `core/restart-at-epoch-edge-stops-chain` and 1 more |
| P36 | held | nobody_stays_idle (20,889) | `tools/all-restored-after-migration` |
| P37 | not checked | no TPM |  |
| P38 | held | duties_land (10) | `keylife/replace-reports-a-stall-that-is-over` and 3 more |
| P39 | held | nobody_stays_idle (20,889) |  |
| P40 | held | duties_land (10) | `core/hung-first-node-blocks-start-check` and 1 more |
| P41 | held | duties_land (10) |  |
| P42 | held | tour thresholds (1); addresses that nobody can call |  |
| P43 | held | tour izar (1); Heze to Izar |  |
| P44 | not checked | three cores do not hold 40,000 validators |  |
| P45 | not checked | no resource was measured | `stress/status-port-buffers-bodies` and 1 more |
| P46 | held | tour thresholds (1); two members land no vote |  |
| P47 | held | nobody_is_blamed_wrongly (18,558), only_the_liar_is_called_one (32,985) | `keylife/replace-reports-a-stall-that-is-over` and 1 more |
| P48 | held | only_ordered_exits (143) |  |
| P49 | broken | seed 21: a true file is refused once a validator has left, which is known |  |
| P50 | held | success_is_true (35), the_barred_get_no_seat (2) | `keylife/create-breaks-hard-labels` and 1 more |
| P51 | held | imports_wait (11) | `public/lighthouse-folder-is-refused` |
| P52 | held | imports_wait (11) | `suspects/dead-second-import-drops-history` |
| P53 | held | imports_wait (11) | `accounts/key-live-elsewhere-is-booked` |
| P54 | held | tour two_pools (2); the claim only | `suspects/unread-log-admits-second-import` |
| P55 | held | histories_cover (1,175), success_is_true (35), a_late_repeat_changes_nothing (1) | `suspects/migration-draft-erases-last-shares` |
| P56 | held | histories_cover (1,175), shares_are_where_they_belong (630) | `ledger/stopped-key-signs-after-restore` |
| P57 | held | signatures_verify (60,996), success_is_true (35) |  |
| P58 | held | nothing_slashable (61,002) |  |
| P59 | held | nobody_stays_idle (20,889) | `liars/one-member-starves-a-handover` |
| P60 | held | shares_are_where_they_belong (630) | `tools/erased-share-in-temporary-vault` |
| P61 | held | all_is_well_in_the_end (123) |  |
| P62 | held | success_is_true (35) | `keylife/apply-signs-another-committee` and 3 more |
| P63 | held | auto_replace_takes_only_the_dead (21) | `leaves/damaged-table-is-taken-for-a-lie` |
| P64 | broken | `second-death-skips-the-pause` | `keylife/rule-undoes-a-rival-change` |
| P65 | held | only_ordered_exits (143) | `clients/exit-save-cannot-be-repeated` and 4 more |
| P66 | held | only_ordered_exits (143) |  |
| P67 | held | shares_are_where_they_belong (630) | `keylife/free-counts-one-node-twice` |
| P68 | broken | `offline-top-up-is-called-a-repeat` |  |
| P69 | held | a_plan_is_discarded (1); a plan only |  |
| P70 | held | requests_are_checked (4); exits only |  |
| P71 | held | final_records_never_change (3,921) |  |
| P72 | held | nothing_slashable (61,002) |  |
| P73 | held | final_records_never_change (3,921) | `keylife/applied-vouch-waits-for-finality` and 1 more |
| P74 | held | tour thresholds (1) | `ledger/stale-node-is-believed-for-good` |
| P75 | held | tour thresholds (1); copies only | `stress/stranger-copies-fill-the-log` |
| P76 | held | the_delay_holds (8); withdrawal addresses, and a longer delay | `keylife/late-cancellation-applies-as-success` |
| P77 | held | the_delay_holds (8); a cancellation holds | `keylife/auto-replacer-blocks-exits` and 2 more |
| P78 | held | no_guardian_no_change (10), a_draft_pays_nothing (39) | `keylife/discard-without-guardian-drops-plan` |
| P79 | held | signing_needs_no_folder (23); needs no folder |  |
| P80 | broken | `apply-carries-out-another-mandate` | `keylife/apply-signs-another-committee` and 1 more |
| P81 | broken | seed 34: the known `record/import-repeat-refuses-its-first-epoch` | `clients/batch-shrinks-after-replace` and 17 more |
| P82 | held | batches_are_made_once (286), a_late_repeat_changes_nothing (1) | `clients/batch-conflict-after-new-store` and 8 more |
| P83 | held | nothing_is_paid_twice (269) | `clients/known-transaction-drains-payer` and 4 more |
| P84 | held | a_wallet_pays_alone (23) | `clients/policy-by-wallet-is-void` and 2 more |
| P85 | broken | `settings-apply-ignores-an-earlier-epoch` | `keylife/repeat-loses-scheduled-fee-recipient` and 3 more |
| P86 | broken | `changed-label-refuses-delegated-work` | `clients/failed-exit-uses-up-delegation` and 1 more |
| P87 | broken | `signed-revocation-misses-the-next-key` |  |
| P88 | broken | `bar-adopts-a-thiefs-committee` | `clients/stolen-keys-exits-vanish` |
| P89 | held | all_is_well_in_the_end (123), customers_and_members_are_kept (2,650) | `accounts/empty-store-loses-customers` and 4 more |
| P90 | held | final_records_never_change (3,921) | `public/no-final-block-hangs-command` |
| P91 | held | tour izar (1); no two votes in an epoch; leaves are not seen |  |
| P92 | held | tour izar (5); making and signing only |  |
| P93 | not checked | the Izar tour counts no blocks | `leaves/handover-outruns-the-new-secrets` and 1 more |
| P94 | not checked | the Izar tour counts no blocks |  |
| P95 | held | tour izar (3) | `izar/plan-makes-needless-keys` and 1 more |
| P96 | held | tour izar (1) | `izar/second-create-orphans-a-made-key` |
| P97 | held | tour izar (1); a certified key only |  |
| P98 | not checked | no resource was measured |  |
| P99 | held | tour izar (2); a repeat only |  |
| P100 | held | tour izar (3) | `izar/check-passes-a-key-with-no-table` and 3 more |
| P101 | held | tour izar (6) | `izar/plan-targets-a-refused-import` and 1 more |
| P102 | held | tour izar (2) | `leaves/handover-outruns-the-new-secrets` |
| P103 | held | tour izar (1); a lost table only | `leaves/damaged-table-is-taken-for-a-lie` |
| P104 | not checked | no key was near its end, or lacked a part for long | `izar/pool-status-never-asks-for-renewal` and 1 more |
| P105 | held | json_and_exit_codes (5,329) | `clients/signal-prints-no-json` and 1 more |
| P106 | broken | `apply-carries-out-another-mandate` | `clients/folder-named-pool-is-refused` and 6 more |
| P107 | held | readers_run_beside_writers (747) | `keylife/listing-confirms-a-new-guardian` |
| P108 | broken | `settings-apply-ignores-an-earlier-epoch` | `public/look-alike-name-is-another-customer` and 1 more |
| P109 | held | jobs_last (11,557) | `clients/serve-waits-for-store-lock` and 1 more |
| P110 | held | batches_are_made_once (286), jobs_last (11,557) |  |
| P111 | broken | `bar-strands-an-api-job` (also seed 34), `changed-label-refuses-delegated-work` | `clients/job-stuck-after-resharing` and 1 more |
| P112 | held | bad_requests_are_refused (10,973) |  |
| P113 | held | bad_input_is_refused (108); the token only |  |
| P114 | held | status_exit_code (310), the_page_is_true (155,982) | `keylife/load-shows-an-unread-log-as-empty` and 4 more |
| P115 | held | the_page_is_true (155,982) | `clients/store-blip-disables-fallback` |
| P116 | held | nobody_is_blamed_wrongly (18,558), only_the_liar_is_called_one (32,985), tour two_pools (1) | `liars/one-liar-makes-import-start-over` and 1 more |
| P117 | held | health_probes (7,565) | `core/cannot-sign-while-signing` and 1 more |
| P118 | broken | only in the letter, in seed 32: after a pause, the misses of several slots share one log line. No script | `leaves/no-leaf-is-called-slashable` |
| P119 | held | labels_name_nobody (5,594); labels only |  |
| P120 | held | only_ordered_exits (143), a_late_repeat_changes_nothing (1) |  |
| P121 | held | bad_input_is_refused (108); a wrong index only | `clients/exit-draft-swaps-indices` |
| P122 | not checked | `devnet run` was not used |  |
| P123 | held | readers_run_beside_writers (747) | `accounts/gap-swallows-readable-epochs` and 1 more |
| P124 | held | accounts_equal_the_books (2,078) | `accounts/key-live-elsewhere-is-booked` |
| P125 | held | accounts_equal_the_books (2,078) | `accounts/sync-reward-is-a-balance` and 3 more |
| P126 | held | customers_and_members_are_kept (2,650) | `accounts/empty-store-loses-customers` and 3 more |
| P127 | held | accounts_equal_the_books (2,078) | `accounts/summed-gas-inflates-fees` and 2 more |
| P128 | held | accounts_equal_the_books (2,078) |  |
| P129 | held | accounts_equal_the_books (2,078) | `accounts/freed-pays-old-operator` and 1 more |
| P130 | held | accounts_equal_the_books (2,078) | `accounts/gap-swallows-readable-epochs` and 1 more |
| P131 | held | tour thresholds (1) |  |
| P132 | held | tour thresholds (1) |  |
| P133 | held | customers_and_members_are_kept (2,650) |  |
| P134 | held | tour two_pools (1); `pool init` only |  |
| P135 | held | an_unserved_pool_is_refused (12), tour two_pools (3) |  |
| P136 | held | reloads_say_what_changed (47); the file only | `public/second-yaml-document-is-ignored` |
| P137 | broken | `reload-takes-a-stuck-node` | `public/second-yaml-document-is-ignored` |
| P138 | held | operators_start_and_stop (348) | `core/second-signal-leaves-hung-worker` |
| P139 | held | bad_input_is_refused (108); files that do not parse | `core/restart-with-bad-settings` and 1 more |
| P140 | held | can_stop_is_true (719); peers that are down | `leaves/can-stop-forgets-the-coming-fork` |
| P141 | broken | `doctor-passes-a-port-that-cannot-open` |  |
| P142 | held | a_record_keeps_the_rest (5) |  |
| P143 | held | chores_succeed (22) |  |
| P144 | held | operators_start_and_stop (348) |  |
| P145 | held | bad_input_is_refused (108); another operator's backup only |  |
| P146 | held | a_backup_is_asked_for (115) |  |
| P147 | held | operators_start_and_stop (348) |  |
| P148 | held | nobody_stays_idle (20,889), tour two_pools (1) | `ledger/stopped-key-signs-after-restore` and 4 more |
| P149 | held | histories_cover (1,175) |  |
| P150 | held | chores_succeed (22), bad_input_is_refused (108); needs a stop |  |
| P151 | held | tour upgrade (4) | `tools/one-restart-beside-dead-and-old` and 2 more |
| P152 | held | tour upgrade (1); four validators | `tools/policy-beside-old-members` and 1 more |
| P153 | held | tour upgrade (3) | `slash/takeover-hides-move` and 1 more |
| P154 | held | tour upgrade (3) | `tools/old-commands-after-step-2` |
| P155 | held | tour upgrade (2); operators only | `slash/passed-check-outlasts-migration` and 1 more |
| P156 | not checked | the migration had no doubt to raise | `clients/consolidate-into-halted-key` and 7 more |
| P157 | not checked | no Kubernetes |  |
| P158 | not checked | no time |  |
| P159 | not checked | the record has no frames |  |
| P160 | not checked | the record has no handshakes |  |
| P161 | held | tour thresholds (1); a plain TLS client only |  |
| P162 | held | only_the_liar_is_called_one (32,985); by outcome |  |
| P163 | held | bad_input_is_refused (108); a wrong password only |  |
| P164 | held | the_status_port_is_guarded (16) |  |
| P165 | held | tour two_pools (7); through the commands |  |
| P166 | held | tour thresholds (1); a node that hides records only |  |
| P167 | held | no_guardian_no_change (10); through the commands |  |
| P168 | held | bad_requests_are_refused (10,973) | `clients/stolen-keys-exits-vanish` |
| P169 | held | no_guardian_no_change (10); an unsigned draft only |  |
| P170 | not checked | no stolen guardian was staged; see P76 |  |
| P171 | not checked | no invitation was used |  |
| P172 | held | tour two_pools (1); a password in a URL | `stress/execution-redirect-shows-secret` |
| P173 | not checked | partial signatures are not seen |  |
| P174 | held | bad_input_is_refused (108) |  |
| P175 | held | bad_input_is_refused (108) |  |
| P176 | held | bad_input_is_refused (108); a private file only | `stress/headers-file-refuses-cr` |
| P177 | held | bad_input_is_refused (108); one link |  |
| P178 | held | bad_input_is_refused (108) |  |
| P179 | held | bad_input_is_refused (108) |  |
| P180 | held | success_is_true (35), bad_input_is_refused (108) |  |
| P181 | held | bad_requests_are_refused (10,973) |  |
| P182 | held | bad_requests_are_refused (10,973) | `stress/pool-serve-buffers-bodies` |
| P183 | not checked | takes made-up records |  |
| P184 | not checked | the record has no frames, and the liar did not flood |  |
| P185 | not checked | no log was filled | `stress/stranger-copies-fill-the-log` |
