# Verdicts at d9c4c293

Of 202 promises: 170 held, 16 broken by a known issue, 13 broken, 2 cannot be checked here, 1 no result. `driver/all.py` wrote this page on 32 cores. The promises are those listed at 9dc43b6c, and the checks are model-written.

- **Held:** the named checks, with so many cases, found no breach. Most see only a part of their promise.
- **Broken:** a check of this run found a breach. A rule's breach counts against all of its promises, so read it below.
- **Broken by a known issue:** no check here found a breach, but the README lists an issue that breaks the promise.

The random runs had 2,011 commands, 6,115 requests, 169 faults, 16,164 submissions, 4,580 eligible attestations, 886 eligible proposals, 946 sightings of the liar.

## The breaches

| Job | Rule | Promises | What was seen |
|---|---|---|---|
| wide | customers_and_members_are_kept | P126 P133 P108 P89 | 0xa3077b has the customer '' in pool2, not ['007'] |
| known-nodes |  | B11 | M10: 0 of 12 votes beside one dead member and a node that is stale_once |
| known-nodes |  | B11 | M68: 0 of 12 votes beside one dead member and a node that is skew |
| known-nodes |  | B11 | M943: 0 of 12 votes beside one dead member and a node that is stuck |
| known-reboots |  | B11 | 0 of 22 votes from slot 16229 on, M14: after a reboot over the epoch's start, beside one dead member |
| known-seven |  | B11 P27 | M25: votes with two of seven dead, after a replacement that a third has missed |
| known-newcomers |  | B15 P57 | C541: a move back, after two new members have died before the handover: wers at 127.0.0.1:17163: dial tcp 127.0.0.1:17163: connect: connection refused; and it has a line to none of our forwarders splitkey: 1 of 1 validators are not done; the same command tries them again |
| known-files |  | P82 | W1542: the first file of deposits is called new |
| known-files |  | P81 | W1423: nor is it in a folder with another store |
| lab-reshuffle |  | B11 | 42 of the 64 duties with at most f faulty members landed |
| operator--moved-operators-are-lost-to-the-pool |  | P114 | shows its bug |
| fixes-start--only-queued-keys-wait-for-migration |  | B11 P152 | shows its bug |
| fixes-checks--moves-beside-an-old-member-stop-votes |  | B11 P151 | shows its bug |

## The promises

| Id | Verdict | Checks | Known issues |
|---|---|---|---|
| B1 | held | more-wire (4), tours-thresholds (1) |  |
| B2 | cannot be checked here | lab-seats (1); 600 operators do not fit a few cores; lab-seats has their load each, on 12 |  |
| B3 | held | duties_land (12), lab-seats (1) |  |
| B4 | held | outcomes_are_true (54348), lab-two-liars (1) |  |
| B5 | held | signatures_verify (17169) |  |
| B6 | held | signatures_verify (17169), lab-all-duties-across-heze (1) |  |
| B7 | broken by a known issue | nothing_slashable (17178), manual-reorgs (1), fleet-in_place (1), lab-seats (1), lab-all-duties-across-heze (1) | S515 S1892 S545 |
| B8 | held | tours-thresholds (1), lab-two-liars (1), lab-full-disk (1) |  |
| B9 | held | nothing_slashable (17178), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) |  |
| B10 | broken by a known issue | nothing_slashable (17178), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) | S515 S1892 S545 S1342 S1345 |
| B11 | broken | known-nodes, known-reboots, known-seven, lab-reshuffle, `fixes-start/only-queued-keys-wait-for-migration`, `fixes-checks/moves-beside-an-old-member-stop-votes` | C944 C1882 M4 M200 M27 M95 M424 M1160 M15 M39 M190 M1162 M151 M1622 M1853 M69 M14 M250 M10 M1852 M68 M943 M25 |
| B12 | held | nothing_late (15031), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) |  |
| B13 | held | tours-thresholds (1) |  |
| B14 | held | more-wire (4) |  |
| B15 | broken | known-newcomers | C541 C1894 |
| B16 | held | nobody_stays_idle (4580), lab-old-disk-and-bait (1) |  |
| B17 | broken by a known issue | jobs_last (3204), all_is_well_in_the_end (78), `owner/backup-destroys-an-erased-pending-share` (1) | L964 |
| P1 | broken by a known issue | nothing_slashable (17178), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) | S515 S1892 S545 |
| P2 | held | lab-twin (1), lab-all-clocks-ahead (1), `leads-keeper/woken-worker-failover` (1) |  |
| P3 | held | closed_slots_are_not_signed (154), more-wire (1) |  |
| P4 | held | nothing_slashable (17178), tours-thresholds (1), manual-reorgs (1), lab-old-disk-and-bait (1) |  |
| P5 | held | tours-thresholds (2), more-vouch (1), lab-two-liars (1), lab-old-disk-and-bait (1) |  |
| P6 | held | nothing_slashable (17178), more-vouch (1), lab-two-liars (1) |  |
| P7 | held | closed_slots_are_not_signed (154), known-nodes (1), lab-all-clocks-ahead (1) |  |
| P8 | held | more-wire (2) |  |
| P9 | held | tours-thresholds (2), known-nodes (1) |  |
| P10 | held | closed_slots_are_not_signed (154), lab-all-duties-across-a-fork (1) |  |
| P11 | broken by a known issue | `leads-migration/unmigrated-restore-among-the-dead` (1); no execution node makes up a chain here | S1892 |
| P12 | held | fleet-execution (3), tours-thresholds (2) |  |
| P13 | held | no_vouch_for_an_emptied_store (3), `fixes-start/vouch-outlasts-a-restart` (1) |  |
| P14 | held | more-vouch (3) |  |
| P15 | held | blocks_follow_the_policy (2434), fleet-relays (1), lab-all-duties-across-heze (1) |  |
| P16 | held | tours-two_pools (1) |  |
| P17 | broken by a known issue | nothing_slashable (17178) | S578 S515 S1892 S545 S961 S1621 S1341 S1342 S1343 S1344 S1345 S1886 S1887 S1891 S1888 S1889 S1890 |
| P18 | held | tours-thresholds (1), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) |  |
| P19 | held | nobody_stays_idle (4580), lab-full-disk (1) |  |
| P20 | held | nobody_stays_idle (4580), operators_start_and_stop (258), manual-operator (3) |  |
| P21 | held | tours-two_pools (6) |  |
| P22 | held | batches_are_made_once (134), all_is_well_in_the_end (78), `keys/damaged-vault-takes-new-shares` (1) |  |
| P23 | held | nobody_stays_idle (4580), operators_start_and_stop (258) |  |
| P24 | held | all_is_well_in_the_end (78), manual-api (1), manual-owner (1) |  |
| P25 | held | more-wire (2) |  |
| P26 | held | tours-upgrade (1) |  |
| P27 | broken | known-seven | M25 |
| P28 | held | nothing_late (15031), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) |  |
| P29 | held | nothing_late (15031), lab-seats (1) |  |
| P30 | held | duties_land (12), lab-seats (1) |  |
| P31 | held | lab-leader-dies (1) |  |
| P32 | held | lab-all-duties-across-heze (1); not the 18 days |  |
| P33 | held | operators_start_and_stop (258), duties_land (12), tours-two_pools (1), fleet-in_place (1), `owner/upgrade-restart-ends-a-healthy-worker` (1) |  |
| P34 | broken by a known issue | nobody_stays_idle (4580), duties_land (12), known-moved (1), known-reboots (1) | M1853 |
| P35 | held | duties_land (12) |  |
| P36 | held | nobody_stays_idle (4580), fleet-execution (3), known-reboots (1), manual-operator (1) |  |
| P37 | held | rest-machine (1), lab-tpm (1); an emulated TPM |  |
| P38 | broken by a known issue | duties_land (12) | M185 M942 |
| P39 | held | nobody_stays_idle (4580), known-nodes (3), manual-reorgs (1) |  |
| P40 | broken by a known issue | duties_land (12), fleet-beacon (7), fleet-relays (1) | M1852 M1161 |
| P41 | held | duties_land (12), fleet-execution (1) |  |
| P42 | held | tours-thresholds (1) |  |
| P43 | held | tours-izar (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) |  |
| P44 | cannot be checked here | lab-seats (1); the figures need 600 operators and a large, quiet machine; lab-seats has 12 |  |
| P45 | held | operators_fit_their_memory (274), lab-seats (1); not the 400,000 validators |  |
| P46 | held | tours-thresholds (1) |  |
| P47 | held | only_the_liar_is_called_one (10180), nobody_is_blamed_wrongly (9688) |  |
| P48 | held | only_ordered_exits (80) |  |
| P49 | held | deposits_verify (38), manual-owner (2) |  |
| P50 | held | success_is_true (7) |  |
| P51 | held | imports_wait (3), manual-inputs (1) |  |
| P52 | broken by a known issue | imports_wait (3) | S1341 |
| P53 | broken by a known issue | manual-life (4), imports_wait (3), `fixes-imports/late-sighting-is-forgotten` (1) | S961 S1621 M1901 |
| P54 | held | tours-two_pools (2) |  |
| P55 | held | histories_cover (172), success_is_true (7), manual-life (1) |  |
| P56 | held | shares_are_where_they_belong (347), histories_cover (172), manual-life (2) |  |
| P57 | broken | known-newcomers | C541 |
| P58 | held | nothing_slashable (17178), first_epochs_are_true (80) |  |
| P59 | held | nobody_stays_idle (4580) |  |
| P60 | held | shares_are_where_they_belong (347), manual-owner (1) |  |
| P61 | held | all_is_well_in_the_end (78) |  |
| P62 | held | success_is_true (7), manual-owner (1) |  |
| P63 | held | fleet-orders (2), auto_replace_takes_only_the_dead (1) |  |
| P64 | held | `record/second-death-skips-the-pause` (1) |  |
| P65 | held | only_ordered_exits (80), a_saved_list_has_its_exits (1) |  |
| P66 | held | only_ordered_exits (80), manual-owner (2), a_saved_list_has_its_exits (1) |  |
| P67 | held | shares_are_where_they_belong (347), manual-life (4) |  |
| P68 | held | batches_are_made_once (134), `fixes-orders/old-draft-of-a-usual-top-up-is-never-new` (1) |  |
| P69 | held | fleet-orders (1), `fixes-commands/discarded-plan-returns-after-interrupt` (1) |  |
| P70 | held | fleet-orders (3) |  |
| P71 | held | final_records_never_change (434) |  |
| P72 | held | nothing_slashable (17178) |  |
| P73 | held | final_records_never_change (434) |  |
| P74 | held | tours-thresholds (1) |  |
| P75 | held | tours-thresholds (1) |  |
| P76 | held | the_delay_holds (2) |  |
| P77 | held | more-thief (3), the_delay_holds (2) |  |
| P78 | held | a_draft_pays_nothing (4), no_guardian_no_change (2) |  |
| P79 | held | signing_needs_no_folder (3), manual-inputs (1) |  |
| P80 | held | nothing_is_paid_twice (100), rest-drafts (13), a_mandate_is_applied_once (4) |  |
| P81 | broken | known-files | L631 W1423 |
| P82 | broken | known-files | L1641 W1542 |
| P83 | held | nothing_is_paid_twice (100), a_fallback_covers_the_pools_node (67) |  |
| P84 | held | a_wallet_pays_alone (4), known-files (1) |  |
| P85 | held | blocks_follow_the_policy (2434), manual-life (2), fleet-relays (1) |  |
| P86 | held | `record/changed-label-refuses-delegated-work` (1), `orders/repeated-delegate-refills-limits` (1) |  |
| P87 | held | `record/signed-revocation-misses-the-next-key` (1) |  |
| P88 | held | `record/bar-adopts-a-thiefs-committee` (1) |  |
| P89 | broken | customers_and_members_are_kept |  |
| P90 | held | final_records_never_change (434), manual-life (1) |  |
| P91 | held | tours-izar (1), lab-all-duties-across-izar (1) |  |
| P92 | held | tours-izar (5) |  |
| P93 | held | lab-all-duties-across-izar (1) |  |
| P94 | held | rest-narrow_key (1) |  |
| P95 | held | tours-izar (3) |  |
| P96 | held | tours-izar (1) |  |
| P97 | held | tours-izar (1) |  |
| P98 | held | rest-narrow_key (1); by outcome only |  |
| P99 | held | tours-izar (2) |  |
| P100 | held | tours-izar (3) |  |
| P101 | broken by a known issue | tours-izar (6), lab-all-duties-across-izar (1) | W1865 |
| P102 | held | tours-izar (2) |  |
| P103 | held | tours-izar (1) |  |
| P104 | held | `adapted-izar/pool-status-never-asks-for-renewal` (1); two left seats only |  |
| P105 | held | json_and_exit_codes (2000), manual-sweep (75) |  |
| P106 | broken by a known issue | json_and_exit_codes (2000), manual-sweep (78), `owner/old-revocation-draft-fails` (1) | W1427 |
| P107 | held | readers_run_beside_writers (235), a_fallback_covers_the_pools_node (67), manual-owner (1) |  |
| P108 | broken | customers_and_members_are_kept |  |
| P109 | held | jobs_last (3204), manual-api (1), `owner/upgraded-job-is-called-given-up` (1) |  |
| P110 | held | jobs_last (3204), batches_are_made_once (134), manual-api (2) |  |
| P111 | held | jobs_last (3204), manual-api (1) |  |
| P112 | held | bad_requests_are_refused (5253), manual-api (2) |  |
| P113 | held | manual-api (2), manual-inputs (1) |  |
| P114 | broken | `operator/moved-operators-are-lost-to-the-pool` | P542 |
| P115 | held | the_page_is_true (26557) |  |
| P116 | held | only_the_liar_is_called_one (10180), nobody_is_blamed_wrongly (9688), tours-two_pools (1) |  |
| P117 | held | health_probes (3707), manual-operator (1) |  |
| P118 | held | outcomes_are_true (54348) |  |
| P119 | held | labels_name_nobody (1743), manual-operator (1) |  |
| P120 | held | only_ordered_exits (80), manual-owner (1) |  |
| P121 | no result | no job with a case for it has ended |  |
| P122 | held | lab-all-duties-across-heze (1) |  |
| P123 | held | readers_run_beside_writers (235), a_fallback_covers_the_pools_node (67), manual-life (1) |  |
| P124 | held | accounts_equal_the_books (566), first_epochs_are_true (80) |  |
| P125 | broken by a known issue | accounts_equal_the_books (566), manual-reorgs (1), `fixes-books/wrong-node-refutes-two-sound-ones` (1) | P1823 |
| P126 | broken | customers_and_members_are_kept | L1825 P1922 |
| P127 | held | accounts_equal_the_books (566), manual-reorgs (1) |  |
| P128 | held | accounts_equal_the_books (566), manual-owner (1) |  |
| P129 | held | accounts_equal_the_books (566), manual-owner (2) |  |
| P130 | held | accounts_equal_the_books (566), a_fallback_covers_the_pools_node (67), manual-owner (1) |  |
| P131 | held | tours-thresholds (1) |  |
| P132 | held | tours-thresholds (1) |  |
| P133 | broken | customers_and_members_are_kept |  |
| P134 | held | tours-two_pools (1), manual-operator (1), `operator/killed-join-cannot-be-repeated` (1) |  |
| P135 | held | tours-two_pools (3), an_unserved_pool_is_refused (2) |  |
| P136 | held | reloads_say_what_changed (13), manual-operator (2) |  |
| P137 | held | reloads_say_what_changed (13), bad_input_is_refused (10) |  |
| P138 | held | operators_start_and_stop (258), manual-operator (1) |  |
| P139 | broken by a known issue | bad_input_is_refused (6), `owner/upgrade-restart-ends-a-healthy-worker` (1) | M1840 |
| P140 | held | can_stop_is_true (60), `operator/can-stop-counts-a-member-with-no-share` (1) |  |
| P141 | held | chores_succeed (13), bad_input_is_refused (5), manual-operator (3) |  |
| P142 | held | a_record_keeps_the_rest (4), manual-life (1) |  |
| P143 | held | chores_succeed (13) |  |
| P144 | held | operators_start_and_stop (258), manual-operator (1) |  |
| P145 | held | bad_input_is_refused (5), manual-operator (1), `owner/backup-destroys-an-erased-pending-share` (1) |  |
| P146 | held | a_backup_is_asked_for (32), manual-operator (1) |  |
| P147 | held | operators_start_and_stop (258), manual-operator (4) |  |
| P148 | held | nobody_stays_idle (4580), tours-two_pools (1), `keys/current-backups-lack-the-certificate` (1) |  |
| P149 | held | histories_cover (172) |  |
| P150 | held | chores_succeed (13), manual-inputs (1) |  |
| P151 | broken | `fixes-checks/moves-beside-an-old-member-stop-votes` | C1882 M151 M1622 |
| P152 | broken | `fixes-start/only-queued-keys-wait-for-migration` | X941 M1040 M180 M422 M1600 M1702 M421 M161 M162 |
| P153 | held | tours-upgrade (3) |  |
| P154 | held | tours-upgrade (3) |  |
| P155 | held | tours-upgrade (2) |  |
| P156 | held | `fixes-signing/stopped-holders-sign-a-left-out-move` (1) |  |
| P157 | held | rest-machine (2); the rendered chart, with no cluster |  |
| P158 | held | more-guide (1) |  |
| P159 | held | more-wire (3) |  |
| P160 | held | more-wire (1) |  |
| P161 | held | tours-thresholds (1) |  |
| P162 | held | only_the_liar_is_called_one (10180), lab-seats (1), lab-all-duties-across-heze (1), lab-all-duties-across-izar (1), lab-all-duties-across-a-fork (1) |  |
| P163 | held | bad_input_is_refused (5), manual-operator (2) |  |
| P164 | held | the_status_port_is_guarded (4) |  |
| P165 | held | tours-two_pools (7) |  |
| P166 | held | tours-thresholds (1) |  |
| P167 | broken by a known issue | no_guardian_no_change (2), more-thief (1) | M165 |
| P168 | held | bad_requests_are_refused (5253) |  |
| P169 | held | no_guardian_no_change (2) |  |
| P170 | held | more-thief (4) |  |
| P171 | held | more-guide (1) |  |
| P172 | held | tours-two_pools (1) |  |
| P173 | held | more-wire (1) |  |
| P174 | held | manual-sweep (237), manual-inputs (9), manual-owner (1) |  |
| P175 | held | manual-sweep (142) |  |
| P176 | held | manual-inputs (12), manual-operator (2), manual-owner (1) |  |
| P177 | held | manual-sweep (8), manual-operator (1) |  |
| P178 | held | manual-inputs (11) |  |
| P179 | held | manual-inputs (2) |  |
| P180 | held | success_is_true (7), manual-inputs (1) |  |
| P181 | held | bad_requests_are_refused (5253), manual-api (1) |  |
| P182 | held | bad_requests_are_refused (5253), manual-api (2) |  |
| P183 | held | more-wire (2) |  |
| P184 | held | lab-lie-flood (1); by outcome only |  |
| P185 | held | rest-log_room (4) |  |

## The jobs

| Job | Result |
|---|---|
| wide | ended (550 s, cores 98% busy) |
| deep | ended (546 s, cores 98% busy) |
| terms | ended (522 s, cores 99% busy) |
| upgrade | ended (578 s, cores 97% busy) |
| jobs | ended (550 s, cores 98% busy) |
| mend | ended (592 s, cores 97% busy) |
| tours-izar | ended (272 s, cores 5% busy) |
| tours-thresholds | ended (405 s, cores 99% busy) |
| tours-upgrade | ended (274 s, cores 99% busy) |
| tours-two_pools | ended (386 s, cores 99% busy) |
| rest-narrow_key | ended (386 s, cores 99% busy) |
| rest-log_room | ended (484 s, cores 99% busy) |
| rest-drafts | ended (538 s, cores 98% busy) |
| rest-machine | ended (6 s, cores 99% busy) |
| known-moved | ended (308 s, cores 99% busy) |
| known-nodes | ended (284 s, cores 99% busy) |
| known-reboots | ended (274 s, cores 99% busy) |
| known-seven | ended (186 s, cores 99% busy) |
| known-newcomers | ended (205 s, cores 99% busy) |
| known-files | ended (139 s, cores 99% busy) |
| manual-api | ended (56 s, cores 11% busy) |
| manual-owner | ended (305 s, cores 99% busy) |
| manual-operator | ended (195 s, cores 99% busy) |
| manual-reorgs | ended (257 s, cores 99% busy) |
| manual-life | ended (361 s, cores 95% busy) |
| manual-sweep | ended (244 s, cores 99% busy) |
| manual-inputs | ended (276 s, cores 99% busy) |
| fleet-in_place | ended (218 s, cores 99% busy) |
| fleet-beacon | ended (203 s, cores 99% busy) |
| fleet-execution | ended (178 s, cores 99% busy) |
| fleet-relays | ended (210 s, cores 97% busy) |
| fleet-orders | ended (191 s, cores 97% busy) |
| more-wire | ended (245 s, cores 92% busy) |
| more-guide | ended (83 s, cores 99% busy) |
| more-vouch | ended (141 s, cores 96% busy) |
| more-thief | ended (159 s, cores 91% busy) |
| lab-seats | ended (115 s, cores 83% busy) |
| lab-all-duties-across-heze | ended (54 s, cores 78% busy) |
| lab-all-duties-across-izar | ended (50 s, cores 76% busy) |
| lab-all-duties-across-a-fork | ended (30 s, cores 70% busy) |
| lab-two-liars | ended (67 s, cores 78% busy) |
| lab-old-disk-and-bait | ended (30 s, cores 87% busy) |
| lab-twin | ended (30 s, cores 86% busy) |
| lab-all-clocks-ahead | ended (34 s, cores 85% busy) |
| lab-full-disk | ended (30 s, cores 85% busy) |
| lab-lie-flood | ended (33 s, cores 88% busy) |
| lab-leader-dies | ended (134 s, cores 95% busy) |
| lab-tpm | ended (55 s, cores 95% busy) |
| lab-reshuffle | ended (39 s, cores 96% busy) |
| record--second-death-skips-the-pause | passes (202 s, cores 89% busy) |
| record--changed-label-refuses-delegated-work | passes (51 s, cores 99% busy) |
| record--signed-revocation-misses-the-next-key | passes (110 s, cores 99% busy) |
| record--bar-adopts-a-thiefs-committee | passes (106 s, cores 99% busy) |
| adapted-izar--pool-status-never-asks-for-renewal | passes (119 s, cores 97% busy) |
| leads-keeper--woken-worker-failover | passes (161 s, cores 91% busy) |
| fixes-signing--stopped-holders-sign-a-left-out-move | passes (157 s, cores 91% busy) |
| leads-migration--unmigrated-restore-among-the-dead | passes (133 s, cores 93% busy) |
| operator--moved-operators-are-lost-to-the-pool | shows its bug (129 s, cores 94% busy) |
| fixes-start--only-queued-keys-wait-for-migration | shows its bug (193 s, cores 87% busy) |
| fixes-checks--moves-beside-an-old-member-stop-votes | shows its bug (165 s, cores 89% busy) |
| fixes-orders--old-draft-of-a-usual-top-up-is-never-new | passes (45 s, cores 99% busy) |
| owner--old-revocation-draft-fails | passes (83 s, cores 99% busy) |
| owner--backup-destroys-an-erased-pending-share | passes (147 s, cores 90% busy) |
| owner--upgrade-restart-ends-a-healthy-worker | passes (27 s, cores 99% busy) |
| owner--upgraded-batch-keeps-a-dead-member | passes (83 s, cores 99% busy) |
| owner--upgraded-job-is-called-given-up | passes (89 s, cores 97% busy) |
| fixes-backups--shareless-member-blocks-an-import | passes (119 s, cores 92% busy) |
| fixes-signing--strangers-halt-ends-every-lease | passes (161 s, cores 87% busy) |
| keys--current-backups-lack-the-certificate | passes (157 s, cores 87% busy) |
| keys--damaged-vault-takes-new-shares | passes (137 s, cores 89% busy) |
| operator--can-stop-counts-a-member-with-no-share | passes (213 s, cores 80% busy) |
| fixes-commands--discarded-plan-returns-after-interrupt | passes (47 s, cores 99% busy) |
| fixes-books--dated-sale-charges-the-buyer | stopped early: lib.SetupFailed: the report failed: {'code': 'failed', 'message': 'nothing shows whose fee recipient has got these blocks\' fees, so no payouts were made:\n validator 0xb628be, in epochs 1033 to 1038: 148029470 gwei went to 0x555555, which it has had under each of the customers ["buyer" "seller"]\nSay whose each accoun (89 s, cores 93% busy) |
| fixes-books--wrong-node-refutes-two-sound-ones | passes (99 s, cores 91% busy) |
| orders--repeated-delegate-refills-limits | passes (60 s, cores 98% busy) |
| operator--killed-join-cannot-be-repeated | passes (40 s, cores 99% busy) |
| fixes-imports--late-sighting-is-forgotten | passes (163 s, cores 83% busy) |
| fixes-start--vouch-outlasts-a-restart | passes (108 s, cores 87% busy) |

## Notes on this run, which the driver did not write

The machine was overloaded, and five commits of fixes came later. The column of known issues follows the README after those.

- `tours-izar` and `manual-api` ran twice, and the table has their second runs, on idle cores. In the first, `pool izar create` asked for the guardian after the tour had killed it, and `pool serve` neither refused a bad address nor ended within 20 s. Slowness would explain both, but neither was traced.
- The breach of `customers_and_members_are_kept` is a lead that nobody has reproduced. The shared store went back to an old state and was full while a job ran. A second folder listed that job's validator with no customer five seconds after the job had ended, and with the right one 81 seconds after.
