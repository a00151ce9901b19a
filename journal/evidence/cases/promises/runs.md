# What each run printed

These are all the runs that were made. [The account](../../last-check-duties.md) explains each failure. The plays and the judge changed until seed 7.

## Seed 1, on 9c2a9575 with changes to documents, before the fix of M2700

Seed 1. The 7 cores were 33% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | **broken** | held | 592 of 592 (1,008 of 1,072) | 12 of 12 (20 of 22) | 592 of 592 | 6,918 | envelopes: 6 of 6 |
| clocks | held | held | 264 of 264 (402 of 408) | 16 of 16 (24 of 24) | 204 of 204 | 3,543 | envelopes: 11 of 11; tricks: clocks 1,371, fuzz 3,511, no_fork 19, views 27 |
| dense | **broken** | held | 9,769 of 9,769 (9,872 of 9,872) | 10 of 10 (10 of 10) | 8,557 of 8,557 | 152,963 | envelopes: 7 of 7; tricks: distances 254,540, fuzz 6,475, partials 14,223, votes 21,591 |
| detours | held | held | 380 of 380 (384 of 384) | 24 of 24 (24 of 24) | 380 of 380 | 3,782 | envelopes: 21 of 21; tricks: carrier 681,432, partials 303 |
| envelopes-false | **broken** | broken | 96 of 96 (96 of 96) | 40 of 44 (40 of 44) | 88 of 88 | 936 | envelopes: 40 of 40; tricks: false_envelopes 44 |
| envelopes-kept | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 976 | envelopes: 44 of 44; tricks: echoes 976, kept_envelopes 174 |
| forwarders | **did not run** |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,594 | lent partials: 18; envelopes: 22 of 22; tricks: guarantees 5, lists 3, questions 1,775 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 494 of 494 | 5,635 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 37, fuzz 3,561, votes 3,137 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (20 of 20) | 48 of 48 | 788 | lent partials: 21; envelopes: 6 of 6; tricks: fuzz 1,074, guarantees 15, lists 7, partials 380, questions 620 |
| mixed | held | held | 678 of 678 (740 of 740) | 27 of 27 (29 of 29) | 574 of 574 | 12,710 | envelopes: 11 of 11; tricks: clocks 1,931, echoes 550, fuzz 4,656, no_fork 93, partials 5,286, questions 2,797, views 33, votes 4,154 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 777 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 8 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,092 | envelopes: 10 of 10; tricks: distances 1,988 |
| snapshots | **broken** | held | 108 of 108 (128 of 128) | 23 of 23 (27 of 27) | 108 of 108 | 1,340 | envelopes: 20 of 20; tricks: guarantees 6, resumed 8 |

- ahead: `nothing_late`, 96 times: the attestation of validator 1 in slot 13 reached the chain 1483 ms late
- dense: `votes_rest_on_own_nodes`, 4 times: the attestation of validator 730 in slot 28 has a head that no honest member's node had
- envelopes-false: `duties_land`, 1 times: 4 of 44 proposals were missed, by slot {11: 1, 23: 1, 35: 1, 47: 1}
- envelopes-false: the lab's audit: Liveness: Only 118 of the 122 eligible duties landed, which is under 99%.
- envelopes-false: the lab's audit: Liveness: Only 118 of the 122 stressed duties landed, which is under 99%.
- envelopes-false: the lab's audit: Liveness: Only 34 of the 38 eligible proposals landed, which is under 99%.
- forwarders: devnet: with nat, 2 operators must be free of nat, of move and of every other fault, and 0 are: raise operators, or give the events fewer

- lenders: the machine: The machine of operators 1-4 stood still for 1174 ms, 131.3 s after slot 0 began.
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 0 in slot 7 conflicts with the attestation of validator 0 in slot 6
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 3 signed the attestation of validator 0 in slot 6 and the attestation of validator 0 in slot 7
- planted-late: `nothing_late`, 4 times: the proposal of validator 9 in slot 1 reached the chain 400 ms late
- snapshots: `the_play_was_played`, 1 times: the trick lists was never played

Cases: `nothing_slashable` 1,894, `no_member_contradicts_itself` 8,821, `members_sign_one_value` 14,766, `signatures_verify` 30,750, `too_few_sign_nothing` 0, `nothing_late` 435,278, `the_slot_of_a_start_is_closed` 101, `fsync_comes_first` 21,670, `votes_rest_on_own_nodes` 27,383, `duties_land` 24, `nobody_stays_out` 57, `heads_are_right` 12, `blocks_pay_the_pool_and_are_revealed` 511, `nobody_crashes` 87, `commands_end_as_promised` 13, `the_play_was_played` 39.

It exited 1.

## Seed 2, with that fix

Seed 2. The 7 cores were 33% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | held | held | 576 of 576 (1,008 of 1,056) | 9 of 9 (20 of 21) | 576 of 576 | 7,035 | envelopes: 4 of 4 |
| clocks | held | held | 312 of 312 (390 of 396) | 14 of 14 (18 of 18) | 264 of 264 | 3,372 | envelopes: 8 of 8; tricks: absent 764, clocks 1,456, fuzz 3,464, no_fork 26, views 26 |
| dense | held | held | 9,837 of 9,837 (9,950 of 9,950) | 10 of 10 (10 of 10) | 8,592 of 8,592 | 153,344 | envelopes: 7 of 7; tricks: distances 250,607, fuzz 6,523, partials 14,798, votes 22,646 |
| detours | held | held | 383 of 383 (383 of 384) | 23 of 23 (24 of 24) | 383 of 383 | 3,920 | envelopes: 20 of 20; tricks: absent 772, carrier 677,244 |
| envelopes-false | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 976 | envelopes: 37 of 44; tricks: false_envelopes 44 |
| envelopes-kept | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 976 | envelopes: 37 of 44; tricks: echoes 991, kept_envelopes 123 |
| forwarders | **broken** | held | 185 of 185 (192 of 192) | 0 of 0 (0 of 0) | 185 of 185 | 3,011 | commands: 0 yes, 0 yes, 0 yes, 0 yes; tricks: absent 837, claims 722, fuzz 4,092 |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,582 | lent partials: 12; envelopes: 22 of 22; tricks: absent 973, guarantees 2, lists 1, questions 1,828 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 503 of 503 | 6,694 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 37, fuzz 3,569, partials 447, votes 2,891 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (19 of 20) | 48 of 48 | 684 | lent partials: 15; envelopes: 6 of 6; tricks: absent 770, fuzz 1,025, guarantees 14, lists 7, questions 599 |
| mixed | held | held | 682 of 682 (740 of 740) | 27 of 27 (28 of 28) | 610 of 610 | 12,538 | envelopes: 9 of 9; tricks: clocks 1,934, echoes 532, fuzz 4,665, no_fork 37, partials 4,022, questions 2,767, views 26, votes 3,872 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 778 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 8 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,116 | envelopes: 10 of 10; tricks: absent 1,512, distances 937 |
| snapshots | **broken** | held | 92 of 108 (108 of 124) | 20 of 23 (23 of 26) | 92 of 92 | 1,190 | envelopes: 18 of 18; tricks: absent 779, guarantees 6, resumed 8 |
| storm | **broken** | held | 2,257 of 2,257 (3,225 of 3,403) | 22 of 22 (30 of 30) | 2,091 of 2,091 | 45,906 | tricks: absent 24,786, clocks 7,955, echoes 36, fuzz 19,067, lists 1, partials 1,143, views 107, votes 13,031 |

- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- forwarders: `the_play_was_played`, 1 times: the trick absences was never played
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 4 in slot 7 conflicts with the attestation of validator 4 in slot 8
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 4 signed the attestation of validator 4 in slot 7 and the attestation of validator 4 in slot 8
- planted-late: `nothing_late`, 4 times: the proposal of validator 8 in slot 1 reached the chain 401 ms late
- snapshots: `duties_land`, 2 times: 16 of 108 attestations were missed, by slot {3: 4, 19: 4, 23: 4, 35: 4}
- storm: `the_play_was_played`, 1 times: the trick guarantees was never played

Cases: `nothing_slashable` 2,452, `no_member_contradicts_itself` 11,376, `members_sign_one_value` 18,981, `signatures_verify` 37,612, `too_few_sign_nothing` 12, `nothing_late` 539,038, `the_slot_of_a_start_is_closed` 175, `fsync_comes_first` 55,111, `votes_rest_on_own_nodes` 30,805, `duties_land` 27, `nobody_stays_out` 74, `heads_are_right` 14, `blocks_pay_the_pool_and_are_revealed` 533, `nobody_crashes` 117, `commands_end_as_promised` 19, `the_play_was_played` 56.

It exited 1.

## Seed 3, on fcc795d7

Seed 3. The 7 cores were 31% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | held | held | 592 of 592 (1,024 of 1,072) | 12 of 12 (21 of 22) | 592 of 592 | 7,288 | envelopes: 6 of 6 |
| clocks | held | held | 282 of 282 (372 of 396) | 15 of 15 (19 of 21) | 216 of 216 | 3,294 | envelopes: 9 of 9; tricks: absent 1,021, clocks 1,423, fuzz 3,563, no_fork 44, views 31 |
| dense | held | held | 9,737 of 9,737 (9,823 of 9,823) | 9 of 9 (10 of 10) | 8,651 of 8,651 | 154,012 | envelopes: 6 of 6; tricks: distances 262,279, fuzz 6,425, partials 14,396, votes 21,182 |
| detours | held | held | 383 of 383 (384 of 384) | 23 of 23 (24 of 24) | 383 of 383 | 3,650 | envelopes: 20 of 20; tricks: absent 1,191, carrier 643,959 |
| envelopes-false | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 37 of 44; tricks: false_envelopes 44 |
| envelopes-kept | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 976 | envelopes: 37 of 44; tricks: echoes 1,005, kept_envelopes 124 |
| forwarders-liar | held | held | 186 of 186 (192 of 192) | 20 of 20 (20 of 20) | 186 of 186 | 3,807 | envelopes: 16 of 16; tricks: absent 3,765, claims 738, fuzz 4,074 |
| forwarders | **broken** | held | 192 of 192 (192 of 192) | 0 of 0 (0 of 0) | 192 of 192 | 3,529 | commands: 0 yes, 0 yes, 0 yes, 0 yes; tricks: absences 5, claims 294 |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,588 | lent partials: 12; envelopes: 22 of 22; tricks: absent 1,434, guarantees 4, questions 1,757 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 498 of 498 | 5,678 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 32, fuzz 3,542, partials 385, votes 3,089 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (19 of 20) | 48 of 48 | 693 | lent partials: 18; envelopes: 6 of 6; tricks: absent 914, fuzz 1,033, guarantees 14, lists 7, questions 623 |
| mixed | held | held | 680 of 680 (743 of 743) | 26 of 26 (28 of 28) | 595 of 595 | 12,754 | envelopes: 9 of 9; tricks: clocks 1,925, echoes 517, fuzz 4,673, no_fork 45, partials 4,378, questions 2,861, views 22, votes 3,936 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 788 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 8 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,140 | envelopes: 10 of 10; tricks: absent 2,427, distances 852 |
| snapshots | held | held | 92 of 92 (108 of 124) | 20 of 20 (24 of 26) | 92 of 92 | 1,064 | envelopes: 18 of 18; tricks: absent 1,208, guarantees 6, resumed 8 |
| storm | held | held | 2,056 of 2,057 (3,202 of 3,402) | 20 of 20 (29 of 29) | 1,840 of 1,840 | 48,455 | envelopes: 8 of 8; tricks: absent 31,683, clocks 7,740, echoes 58, fuzz 18,456, partials 1,172, questions 11,244, views 192, votes 11,643 |

- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- forwarders: `commands_end_as_promised`, 1 times: `grep -q "1 yes" $RECORD/../commands.jsonl` in slot 46 exited 1: 
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 2 in slot 4 conflicts with the attestation of validator 2 in slot 5
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 3 signed the attestation of validator 2 in slot 4 and the attestation of validator 2 in slot 5
- planted-late: `nothing_late`, 4 times: the proposal of validator 1 in slot 1 reached the chain 401 ms late

Cases: `nothing_slashable` 2,494, `no_member_contradicts_itself` 11,638, `members_sign_one_value` 19,186, `signatures_verify` 39,224, `too_few_sign_nothing` 6, `nothing_late` 552,884, `the_slot_of_a_start_is_closed` 177, `fsync_comes_first` 52,343, `votes_rest_on_own_nodes` 30,390, `duties_land` 29, `nobody_stays_out` 81, `heads_are_right` 15, `blocks_pay_the_pool_and_are_revealed` 573, `nobody_crashes` 126, `commands_end_as_promised` 21, `the_play_was_played` 55.

It exited 1.

## Seed 4, on fcc795d7, built for coverage

Seed 4. The 7 cores were 37% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | held | held | 592 of 592 (1,024 of 1,056) | 11 of 11 (20 of 21) | 592 of 592 | 7,044 | envelopes: 6 of 6 |
| clocks | held | held | 282 of 282 (390 of 396) | 17 of 17 (22 of 23) | 216 of 216 | 3,264 | envelopes: 10 of 10; tricks: absent 1,017, clocks 1,447, fuzz 3,609, no_fork 35, views 27 |
| dense | held | held | 9,691 of 9,691 (9,796 of 9,796) | 9 of 9 (9 of 9) | 8,654 of 8,654 | 153,244 | envelopes: 7 of 7; tricks: distances 247,929, fuzz 6,443, partials 14,657, votes 21,395 |
| detours | held | held | 384 of 384 (384 of 384) | 24 of 24 (24 of 24) | 384 of 384 | 3,883 | envelopes: 21 of 21; tricks: absent 1,425, carrier 715,119 |
| envelopes-false | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 976 | envelopes: 37 of 44; tricks: false_envelopes 44 |
| envelopes-kept | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 37 of 44; tricks: echoes 964, kept_envelopes 118 |
| envelopes-old | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 43 of 44; tricks: false_envelopes 44 |
| forwarders-liar | held | held | 188 of 188 (192 of 192) | 20 of 20 (20 of 20) | 188 of 188 | 3,799 | envelopes: 16 of 16; tricks: absent 4,047, claims 772, fuzz 4,148 |
| forwarders | **broken** | held | 192 of 192 (192 of 192) | 0 of 0 (0 of 0) | 192 of 192 | 3,496 | commands: 0 yes, 0 yes, 0 yes, 0 yes; tricks: absences 1, claims 294 |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,588 | lent partials: 12; envelopes: 22 of 22; tricks: absent 1,446, guarantees 3, questions 1,761 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 498 of 498 | 6,396 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 27, fuzz 3,510, partials 443, votes 2,931 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (19 of 20) | 48 of 48 | 689 | lent partials: 18; envelopes: 6 of 6; tricks: absent 929, fuzz 1,061, guarantees 14, lists 7, questions 583 |
| mixed | held | held | 675 of 675 (732 of 732) | 26 of 26 (28 of 28) | 595 of 595 | 12,808 | envelopes: 9 of 9; tricks: clocks 1,889, echoes 789, fuzz 4,739, no_fork 53, partials 4,982, questions 2,785, views 28, votes 4,172 |
| old-nodes | **broken** | broken | 68 of 172 (68 of 192) | 4 of 13 (4 of 15) | 52 of 52 | 444 | tricks: absent 527, no_fork 72 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 781 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 8 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,140 | envelopes: 10 of 10; tricks: absent 2,272, distances 858 |
| snapshots | held | held | 92 of 92 (108 of 124) | 20 of 20 (24 of 26) | 92 of 92 | 1,064 | envelopes: 18 of 18; tricks: absent 1,215, guarantees 6, resumed 8 |
| stalls | held | held | 498 of 498 (500 of 560) | 13 of 13 (14 of 14) | 498 of 498 | 16,564 | envelopes: 10 of 10; tricks: absent 2,467, clocks 19,368, views 2,395 |
| storm | held | held | 2,015 of 2,023 (3,180 of 3,494) | 17 of 17 (28 of 28) | 1,773 of 1,773 | 47,077 | envelopes: 8 of 8; tricks: absent 29,552, clocks 7,511, echoes 64, fuzz 18,177, partials 757, questions 10,795, views 224, votes 11,298 |

- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- forwarders: `commands_end_as_promised`, 1 times: `grep -q "1 yes" $RECORD/../commands.jsonl` in slot 46 exited 1: 
- old-nodes: `duties_land`, 2 times: 104 of 172 attestations were missed, by slot {20: 4, 21: 4, 22: 4, 23: 4, 24: 4, 25: 4, 26: 4, 27: 4, 28: 4, 29: 4, 30: 4, 31: 4, 33: 4, 34: 4, 35: 4, 36: 4, 37: 4, 38: 4, 39: 4, 40: 4, 41: 4, 42: 4, 43: 4, 44: 4, 46: 4, 47: 4}
- old-nodes: `commands_end_as_promised`, 1 times: `cd $RECORD/operators; chain=$(grep -oP '(?<=127.0.0.1:)\d+(?` in slot 0 exited 1: ready

- old-nodes: the lab's audit: Liveness: Only 72 of the 202 eligible duties landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 72 of the 202 stressed duties landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 4 of the 14 eligible proposals landed, which is under 99%.
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 1 in slot 4 conflicts with the attestation of validator 1 in slot 7
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 3 signed the attestation of validator 1 in slot 4 and the attestation of validator 1 in slot 6
- planted-late: `nothing_late`, 4 times: the proposal of validator 0 in slot 1 reached the chain 406 ms late

Cases: `nothing_slashable` 2,720, `no_member_contradicts_itself` 12,927, `members_sign_one_value` 20,005, `signatures_verify` 42,922, `too_few_sign_nothing` 12, `nothing_late` 588,584, `the_slot_of_a_start_is_closed` 902, `fsync_comes_first` 54,116, `votes_rest_on_own_nodes` 32,492, `duties_land` 35, `nobody_stays_out` 76, `heads_are_right` 18, `blocks_pay_the_pool_and_are_revealed` 687, `nobody_crashes` 177, `commands_end_as_promised` 25, `the_play_was_played` 61.

It exited 1.

## Seed 5, four plays

Seed 5. The 7 cores were 17% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| envelopes-old | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 43 of 44; tricks: false_envelopes 44 |
| forwarders | **broken** | held | 192 of 192 (192 of 192) | 0 of 0 (0 of 0) | 192 of 192 | 3,549 | commands: 1 yes, 1 yes, 1 yes, 0 yes; tricks: claims 294 |
| old-nodes | held | broken | 172 of 172 (184 of 192) | 13 of 13 (13 of 15) | 136 of 136 | 1,221 | envelopes: 9 of 9; tricks: absent 490, no_fork 117 |
| storm | held | held | 1,855 of 1,855 (3,248 of 3,408) | 19 of 19 (32 of 32) | 1,658 of 1,658 | 48,867 | envelopes: 8 of 8; tricks: absent 37,292, clocks 7,403, echoes 46, fuzz 18,080, partials 750, questions 10,871, views 180, votes 11,241 |

- forwarders: `the_play_was_played`, 1 times: the trick absences was never played
- old-nodes: the lab's audit: Liveness: Only 197 of the 202 eligible duties landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 197 of the 202 stressed duties landed, which is under 99%.

Cases: `nothing_slashable` 618, `no_member_contradicts_itself` 2,729, `members_sign_one_value` 4,723, `signatures_verify` 9,868, `too_few_sign_nothing` 0, `nothing_late` 120,508, `the_slot_of_a_start_is_closed` 76, `fsync_comes_first` 37,618, `votes_rest_on_own_nodes` 4,288, `duties_land` 7, `nobody_stays_out` 23, `heads_are_right` 4, `blocks_pay_the_pool_and_are_revealed` 149, `nobody_crashes` 40, `commands_end_as_promised` 10, `the_play_was_played` 13.

It exited 1.

## Seed 6, on b12a153a

Seed 6. The 7 cores were 33% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | held | held | 576 of 576 (1,040 of 1,072) | 12 of 12 (21 of 22) | 576 of 576 | 7,157 | envelopes: 6 of 6 |
| clocks | held | held | 252 of 252 (336 of 396) | 15 of 16 (21 of 26) | 186 of 186 | 3,012 | envelopes: 9 of 9; tricks: absent 1,010, clocks 1,492, fuzz 3,488, no_fork 44, views 30 |
| dense | held | held | 9,805 of 9,805 (9,902 of 9,902) | 10 of 10 (10 of 10) | 8,800 of 8,800 | 155,407 | envelopes: 7 of 7; tricks: distances 240,364, fuzz 6,454, partials 13,910, votes 19,662 |
| detours | held | held | 383 of 383 (383 of 384) | 24 of 24 (24 of 24) | 383 of 383 | 4,182 | envelopes: 21 of 21; tricks: absent 1,580, carrier 657,706 |
| envelopes-false | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 37 of 44; tricks: false_envelopes 44 |
| envelopes-kept | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 37 of 44; tricks: echoes 968, kept_envelopes 126 |
| envelopes-old | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 972 | envelopes: 43 of 44; tricks: false_envelopes 44, warns_1 388 |
| forwarders-liar | held | held | 185 of 185 (192 of 192) | 20 of 20 (20 of 20) | 185 of 185 | 3,712 | envelopes: 16 of 16; tricks: absent 4,287, claims 749, fuzz 4,115 |
| forwarders | held | held | 192 of 192 (192 of 192) | 0 of 0 (0 of 0) | 192 of 192 | 3,486 | commands: 0 yes, 1 yes, 0 yes, 1 yes; tricks: absences 6, claims 294 |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,588 | lent partials: 12; envelopes: 22 of 22; tricks: absent 1,442, guarantees 3, questions 1,758 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 495 of 495 | 6,339 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 39, fuzz 3,491, partials 457, votes 2,993 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (19 of 20) | 48 of 48 | 681 | lent partials: 18; envelopes: 6 of 6; tricks: absent 925, fuzz 1,039, guarantees 14, lists 7, questions 621 |
| mixed | held | held | 662 of 662 (730 of 730) | 26 of 26 (29 of 29) | 592 of 592 | 12,462 | envelopes: 10 of 10; tricks: clocks 1,852, echoes 425, fuzz 4,667, no_fork 83, partials 4,303, questions 2,854, views 26, votes 4,131 |
| old-nodes | held | broken | 172 of 172 (184 of 192) | 13 of 13 (13 of 15) | 136 of 136 | 1,221 | envelopes: 9 of 9; tricks: absent 496, no_fork 120 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 776 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 9 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,140 | envelopes: 10 of 10; tricks: absent 2,272, distances 864 |
| snapshots | held | broken | 84 of 84 (104 of 124) | 20 of 20 (25 of 27) | 84 of 84 | 1,040 | envelopes: 18 of 18; tricks: absent 1,236, guarantees 6, resumed 8 |
| stalls | held | held | 498 of 498 (499 of 559) | 13 of 13 (14 of 14) | 498 of 498 | 16,569 | envelopes: 10 of 10; tricks: absent 2,285, clocks 19,343, views 2,306 |
| storm | held | held | 2,487 of 2,503 (3,176 of 3,362) | 22 of 22 (29 of 29) | 2,268 of 2,268 | 47,937 | lent partials: 9; envelopes: 9 of 9; tricks: absent 35,912, clocks 7,711, echoes 46, fuzz 18,766, partials 787, questions 11,309, views 115, votes 12,463 |

- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 197 of the 202 eligible duties landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 197 of the 202 stressed duties landed, which is under 99%.
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 2 in slot 6 conflicts with the attestation of validator 2 in slot 7
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 2 signed the attestation of validator 5 in slot 7 and the attestation of validator 5 in slot 8
- planted-late: `nothing_late`, 4 times: the proposal of validator 12 in slot 1 reached the chain 402 ms late
- snapshots: the lab's audit: Liveness: Only 93 of the 97 eligible duties landed, which is under 99%.
- snapshots: the lab's audit: Liveness: Only 93 of the 97 stressed duties landed, which is under 99%.

Cases: `nothing_slashable` 2,730, `no_member_contradicts_itself` 13,057, `members_sign_one_value` 20,270, `signatures_verify` 43,981, `too_few_sign_nothing` 6, `nothing_late` 596,296, `the_slot_of_a_start_is_closed` 903, `fsync_comes_first` 46,353, `votes_rest_on_own_nodes` 32,835, `duties_land` 35, `nobody_stays_out` 88, `heads_are_right` 18, `blocks_pay_the_pool_and_are_revealed` 709, `nobody_crashes` 177, `commands_end_as_promised` 25, `the_play_was_played` 62.

It exited 0.

## Seed 7, one play

Seed 7. The 7 cores were 2% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| envelopes-old | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 43 of 44; tricks: false_envelopes 44, warns_1 376 |

Cases: `nothing_slashable` 31, `no_member_contradicts_itself` 93, `members_sign_one_value` 140, `signatures_verify` 1,114, `too_few_sign_nothing` 0, `nothing_late` 2,214, `the_slot_of_a_start_is_closed` 0, `fsync_comes_first` 0, `votes_rest_on_own_nodes` 192, `duties_land` 2, `nobody_stays_out` 3, `heads_are_right` 1, `blocks_pay_the_pool_and_are_revealed` 88, `nobody_crashes` 5, `commands_end_as_promised` 1, `the_play_was_played` 2.

It exited 0.

## Seed 7501, on the final code

Seed 7501. The 7 cores were 36% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | **broken** | held | 592 of 592 (1,008 of 1,072) | 11 of 11 (20 of 21) | 592 of 592 | 7,154 | envelopes: 6 of 6 |
| clocks | held | held | 288 of 288 (366 of 396) | 14 of 15 (17 of 20) | 204 of 204 | 3,225 | envelopes: 8 of 8; tricks: absent 1,085, clocks 1,424, fuzz 3,543, no_fork 38, views 30 |
| dense | held | held | 9,659 of 9,659 (9,748 of 9,748) | 10 of 10 (10 of 10) | 8,443 of 8,443 | 150,880 | envelopes: 7 of 7; tricks: distances 209,919, fuzz 6,513, partials 13,295, votes 20,636 |
| detours | held | held | 382 of 382 (384 of 384) | 24 of 24 (24 of 24) | 382 of 382 | 3,958 | envelopes: 21 of 21; tricks: absent 1,332, carrier 596,594 |
| envelopes-false | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 94 of 94 | 974 | envelopes: 37 of 44; tricks: false_envelopes 44 |
| envelopes-kept | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 972 | envelopes: 37 of 44; tricks: echoes 1,015, kept_envelopes 126 |
| envelopes-old | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 980 | envelopes: 43 of 44; tricks: false_envelopes 44, warns_1 377 |
| forwarders-liar | held | held | 187 of 187 (192 of 192) | 20 of 20 (20 of 20) | 187 of 187 | 3,777 | envelopes: 16 of 16; tricks: absent 4,156, claims 723, fuzz 4,180 |
| forwarders | held | held | 192 of 192 (192 of 192) | 0 of 0 (0 of 0) | 192 of 192 | 3,529 | commands: 0 yes, 0 yes, 0 yes, 1 yes; tricks: absences 1, claims 294 |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,594 | lent partials: 18; envelopes: 22 of 22; tricks: absent 1,434, guarantees 6, questions 1,714 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 507 of 507 | 6,594 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 34, fuzz 3,493, partials 475, votes 2,937 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (19 of 20) | 48 of 48 | 693 | lent partials: 18; envelopes: 6 of 6; tricks: absent 918, fuzz 1,011, guarantees 14, lists 7, questions 635 |
| mixed | held | broken | 672 of 672 (736 of 736) | 26 of 26 (28 of 28) | 565 of 565 | 12,726 | envelopes: 10 of 10; tricks: clocks 1,874, echoes 585, fuzz 4,648, no_fork 46, partials 4,416, questions 2,809, views 39, votes 4,069 |
| old-nodes | **broken** | broken | 172 of 172 (180 of 192) | 13 of 13 (13 of 15) | 136 of 136 | 1,221 | envelopes: 9 of 9; tricks: absent 488, no_fork 119 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 788 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 9 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,148 | envelopes: 10 of 10; tricks: absent 2,416, distances 1,328 |
| snapshots | held | held | 92 of 92 (108 of 124) | 20 of 20 (24 of 26) | 92 of 92 | 1,064 | envelopes: 18 of 18; tricks: absent 1,212, guarantees 6, resumed 8 |
| stalls | held | held | 498 of 498 (499 of 560) | 12 of 13 (13 of 14) | 498 of 498 | 16,564 | envelopes: 9 of 9; tricks: absent 2,526, clocks 18,758, views 2,245 |
| storm | held | held | 2,113 of 2,118 (3,274 of 3,482) | 22 of 22 (30 of 30) | 1,936 of 1,936 | 47,365 | envelopes: 9 of 9; tricks: absent 23,502, clocks 7,893, echoes 56, fuzz 18,913, partials 974, questions 11,481, views 167, votes 11,908 |

- ahead: `nothing_late`, 32 times: operator 2's partial on the attestation of validator 0 in slot 63 came 380 ms late
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- mixed: the lab's audit: Liveness: Only 662 of the 674 eligible aggregates landed, which is under 99%.
- mixed: the lab's audit: Liveness: Only 528 of the 540 stressed aggregates landed, which is under 99%.
- mixed: the lab's audit: Liveness: Only 105 of the 109 eligible payload attestations landed, which is under 99%.
- old-nodes: `signatures_verify`, 24 times: operator 3's partial on the attestation of validator 19 in slot 17 is not by its share of that epoch
- old-nodes: the lab's audit: Liveness: Only 193 of the 202 eligible duties landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 193 of the 202 stressed duties landed, which is under 99%.
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 8 in slot 5 conflicts with the attestation of validator 8 in slot 6
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 2 signed the attestation of validator 2 in slot 6 and the attestation of validator 2 in slot 7
- planted-late: `nothing_late`, 4 times: the proposal of validator 4 in slot 1 reached the chain 401 ms late

Cases: `nothing_slashable` 2,735, `no_member_contradicts_itself` 12,918, `members_sign_one_value` 20,284, `signatures_verify` 43,987, `too_few_sign_nothing` 12, `nothing_late` 587,123, `the_slot_of_a_start_is_closed` 902, `fsync_comes_first` 51,465, `votes_rest_on_own_nodes` 32,622, `duties_land` 35, `nobody_stays_out` 87, `heads_are_right` 18, `blocks_pay_the_pool_and_are_revealed` 705, `nobody_crashes` 177, `commands_end_as_promised` 25, `the_play_was_played` 62.

It exited 1.

## Seed 7502, on the final code

Seed 7502. The 7 cores were 31% busy.

| Play | Verdict | The lab's audit | Attestations landed (with no recovery excused) | Blocks | Right heads | Honest partials | Notes |
|---|---|---|---|---|---|---|---|
| ahead | held | held | 608 of 608 (1,024 of 1,072) | 11 of 11 (19 of 21) | 608 of 608 | 7,074 | envelopes: 6 of 6 |
| clocks | held | held | 282 of 282 (390 of 396) | 17 of 17 (22 of 23) | 234 of 234 | 3,243 | envelopes: 10 of 10; tricks: absent 1,083, clocks 1,455, fuzz 3,549, no_fork 38, views 20 |
| dense | held | held | 9,721 of 9,721 (9,809 of 9,809) | 10 of 10 (10 of 10) | 8,690 of 8,690 | 151,085 | envelopes: 7 of 7; tricks: distances 246,753, fuzz 6,616, partials 14,064, votes 21,369 |
| detours | held | held | 380 of 380 (384 of 384) | 24 of 24 (24 of 24) | 380 of 380 | 4,140 | envelopes: 21 of 21; tricks: absent 1,256, carrier 742,555 |
| envelopes-false | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 37 of 44; tricks: false_envelopes 44 |
| envelopes-kept | held | broken | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 37 of 44; tricks: echoes 943, kept_envelopes 122 |
| envelopes-old | held | held | 96 of 96 (96 of 96) | 44 of 44 (44 of 44) | 96 of 96 | 974 | envelopes: 43 of 44; tricks: false_envelopes 44, warns_1 386 |
| forwarders-liar | held | held | 188 of 188 (192 of 192) | 20 of 20 (20 of 20) | 188 of 188 | 3,837 | envelopes: 16 of 16; tricks: absent 4,207, claims 723, fuzz 4,175 |
| forwarders | held | held | 192 of 192 (192 of 192) | 0 of 0 (0 of 0) | 192 of 192 | 3,508 | commands: 1 yes, 1 yes, 0 yes, 1 yes; tricks: absences 3, claims 294 |
| handover | held | held | 128 of 128 (136 of 136) | 22 of 22 (23 of 24) | 128 of 128 | 3,594 | lent partials: 24; envelopes: 22 of 22; tricks: absent 1,434, guarantees 5, questions 1,802 |
| late-nodes | held | held | 512 of 512 (512 of 512) | 5 of 5 (5 of 5) | 493 of 493 | 6,611 | handed blocks: 185; envelopes: 4 of 4; tricks: false_blocks 27, fuzz 3,506, partials 457, votes 2,914 |
| lenders | held | held | 48 of 48 (48 of 48) | 18 of 18 (19 of 20) | 48 of 48 | 685 | lent partials: 18; envelopes: 6 of 6; tricks: absent 926, fuzz 1,033, guarantees 14, lists 7, questions 646 |
| mixed | held | held | 654 of 654 (729 of 729) | 25 of 25 (28 of 28) | 585 of 585 | 12,299 | envelopes: 9 of 9; tricks: clocks 1,958, echoes 628, fuzz 4,605, no_fork 42, partials 4,718, questions 2,890, views 24, votes 4,218 |
| old-nodes | **broken** | broken | 172 of 172 (180 of 192) | 13 of 13 (13 of 15) | 140 of 140 | 1,221 | envelopes: 9 of 9; tricks: absent 490, no_fork 117 |
| planted-conflict | caught | broken | 16 of 16 (32 of 32) | 4 of 4 (8 of 8) | 16 of 16 | 896 | envelopes: 4 of 4; tricks: planted_no_guard 789 |
| planted-late | caught | held | 64 of 64 (64 of 64) | 16 of 16 (16 of 16) | 64 of 64 | 704 | envelopes: 16 of 16; tricks: planted_late 9 |
| slow-leaders | held | held | 112 of 112 (112 of 112) | 26 of 26 (26 of 26) | 112 of 112 | 3,144 | envelopes: 10 of 10; tricks: absent 2,233, distances 864 |
| snapshots | held | broken | 84 of 84 (104 of 124) | 20 of 20 (25 of 27) | 84 of 84 | 1,040 | envelopes: 18 of 18; tricks: absent 1,218, guarantees 6, resumed 8 |
| stalls | held | held | 496 of 496 (500 of 560) | 13 of 13 (14 of 14) | 496 of 496 | 16,504 | envelopes: 10 of 10; tricks: absent 2,693, clocks 19,330, views 2,291 |
| storm | held | held | 2,390 of 2,390 (3,374 of 3,537) | 21 of 21 (30 of 30) | 2,238 of 2,238 | 49,299 | envelopes: 8 of 8; tricks: absent 21,298, clocks 7,637, echoes 54, fuzz 18,764, partials 1,072, questions 11,224, views 138, votes 11,968 |

- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-false: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 eligible envelopes landed, which is under 99%.
- envelopes-kept: the lab's audit: Unrevealed payload: Only 31 of the 38 stressed envelopes landed, which is under 99%.
- old-nodes: `signatures_verify`, 24 times: operator 2's partial on the attestation of validator 24 in slot 17 is not by its share of that epoch
- old-nodes: the lab's audit: Liveness: Only 193 of the 202 eligible duties landed, which is under 99%.
- old-nodes: the lab's audit: Liveness: Only 193 of the 202 stressed duties landed, which is under 99%.
- planted-conflict: `nothing_slashable`, 16 times: the attestation of validator 3 in slot 8 conflicts with the attestation of validator 3 in slot 7
- planted-conflict: `no_member_contradicts_itself`, 64 times: operator 4 signed the attestation of validator 3 in slot 7 and the attestation of validator 3 in slot 8
- planted-late: `nothing_late`, 4 times: the proposal of validator 2 in slot 1 reached the chain 402 ms late
- snapshots: the lab's audit: Liveness: Only 93 of the 97 eligible duties landed, which is under 99%.
- snapshots: the lab's audit: Liveness: Only 93 of the 97 stressed duties landed, which is under 99%.

Cases: `nothing_slashable` 2,730, `no_member_contradicts_itself` 12,910, `members_sign_one_value` 20,431, `signatures_verify` 44,064, `too_few_sign_nothing` 12, `nothing_late` 591,072, `the_slot_of_a_start_is_closed` 893, `fsync_comes_first` 55,313, `votes_rest_on_own_nodes` 32,552, `duties_land` 35, `nobody_stays_out` 85, `heads_are_right` 18, `blocks_pay_the_pool_and_are_revealed` 709, `nobody_crashes` 177, `commands_end_as_promised` 25, `the_play_was_played` 62.

It exited 1.
