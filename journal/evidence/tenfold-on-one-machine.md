# tenfold.yaml on one machine, NAT, and the waves

**2027-01-10**

**Result:** Every possible duty landed in eight whole runs of 667 operators. In the last three, the slot after the restart landed 93 to 99%, but **the stressed p99 missed its target in each.** NAT and a region's return cost the same duties as at 3fefb753. **No run of 600 operators has finished its waves:** the last ended in the fourth, and missed one attestation of 130,000.

## 667 operators

The targets are 99.9% of the possible duties, a stressed p99 under 1,000 ms, and half of the slot after the restart. The first run had 32 cores with IFMA, and the others 32 without.

| Commit, seed | Possible duties landed | Stressed p99, ms | The slot after the restart | CPU a duty, ms | Wait for the host, s | Exit |
|---|---|---|---|---|---|---|
| defaf691, 21 | all 57,621 | **1,041** | 75% | 34.3 | | 0 |
| 0e2cf0d8, 9791 | all 57,613 | 874 | **42%** | 41.8 | 180 | 0 |
| 9792 | all 57,372 | 927 | 91% | 41.3 | 44 | 0 |
| 9793 | all 57,591 | **1,075** | **47%** | 42.7 | 102 | **1** |
| 9794, `SLOTS=40 RESTART=29` | all 74,004 | 889 | 95% | 34.3 | 29 | 0 |
| 4e5a95af2, 9901 | all 57,557 | **1,097** | 93% | 40.4 | 145 | 0 |
| 9902 | all 57,214 | **1,110** | 99% | 40.8 | 216 | 0 |
| 9903 | all 57,441 | **1,195** | 99% | 38.9 | 108 | 0 |

- The last three have [the cure for that slot](../decisions/a-restart-of-all.md). **Their p99 is worse than before, and no control ran between them,** so we cannot tell the host from the commits. The slots over a second were the region's death (871, 1,207 and 1,296 ms), its return (1,542, 748 and 1,407), the slot after that (1,121, 1,164 and 1,080), and the slot after the restart (3,303, 1,848 and 1,792). In the first two of those, 334 processes end or begin on the cores of those that sign. We did not profile them.
- Seed 9793 failed the audit's rule on the record: the lab killed at least two operators 1.4 to 1.9 s after their time. We kept only its first three findings. Nothing was slashable.
- The two slots after that first one, which [had been the slow tail](../decisions/dials-between-duties.md), now have a p99 of 654 to 932 ms, where they had 1,181 and 1,355. What is left over a second is the region's death and its return, with 953 to 1,345 ms. We did not trace those.
- The first slot's shares rank just as the waits for the host do. [Its cause](../decisions/a-restart-of-all.md) was a deadlock of operators whose lists of duties came late.
- In the first run, most operators that missed a duty of that slot said that too few peers had told their clocks, or that none was heard. Over 200 could not read the pool's log in time from the one simulated chain.

## NAT, and a region's return

`scenarios/bench/nat-returns.yaml`, each run on eight cores of an idle machine. Four seeds ran at once, and the commits took turns.

| Duties landed, of 1,190 | 9774 | 9775 | 9776 | 9777 | 9778 | 9779 | 9780 | 9781 |
|---|---|---|---|---|---|---|---|---|
| 3fefb753 | 1,116 | 1,122 | 1,118 | 1,119 | 1,116 | 1,126 | 1,123 | 1,126 |
| 0e2cf0d8 | 1,116 | 1,122 | 1,118 | 1,119 | 1,116 | 1,126 | 1,123 | 1,126 |

Both missed attestations only while the region was down. The newer runs took a slot longer to begin, and 16 to 23% more of the machine's CPU, the lab's included.

The earlier gap, of 1,098 against 1,100, is most likely a race. The region returns 1.2 s before a slot, and a start counts in that slot unless its process runs within some 200 ms.

**On starved cores the newer build did worse.** These ran side by side on four cores, which much other work shared:

| | 3fefb753 | Newer |
|---|---|---|
| 9751 to 9758, four runs at once, before [the cure for starvation](../decisions/starvation.md): possible duties | 33 to 92% | 8 to 52%, and less on each seed |
| 9761, after it: duties | 1,044 | 1,023. The lab started its returning operators up to 280 ms late |
| 9762: duties | 965 | 781. Its lab stood still eight times, and the other never |

## The waves

| Run | Outcome |
|---|---|
| 600 operators, 40,000 validators, 16 slots an epoch, from v0.3.1 to defaf691, beside a load of 300 to 700 | **Failed.** It missed attestations from slot 6 on, with a median of 1 to 3.6 s. No wave had ended by slot 39, where we stopped it. The DKG took 533 s |
| 96 operators, 2,000 validators, on four shared cores | Four waves, but **8 of 20,013 duties missed**, and one partial reached a peer 1.9 s after the deadline. So it exited 1 |
| 600 operators, 10,000 validators, 6 s slots and 8 an epoch, from v0.3.1 to 9c2a9575, on 32 quiet cores | All 100,080 duties landed, but **the second wave never ended**: 44 of its 150 operators never heard yes. That was [M2800](../bugs/M2800.md) |
| 96 operators, 2,000 validators, to 64118c582, on three cores | Four waves, back in slots 11, 35, 52 and 67. All 20,013 duties landed, and it exited 0 |
| 600 operators as above, to 2196c4dff, with 13 epochs | **Failed.** Three waves were back in slots 19, 50 and 98. In the fourth, 98 of 150 had heard yes when the run ended. **One of 130,104 duties was missed** |

Those eight were of one slot, just after the third wave's restart. Each committee had one restarted member, and operator 60 or 76, which had stood still for over a second. So a wave leaves a committee of four no spare member.
One operator of that wave then heard yes only two epochs later, and so held up the fourth.

**The late partial was most likely the lab's.** Without real packets, the audit goes by the moment at which the receiver reads a partial, and excuses only the stalls that a scenario names. That run's record is gone. So we stopped two of 16 operators by hand, 11 times, from early in a slot until 1.9 s after its deadline.
The audit then reported unsafe releases in the same words. Of 12,488 partials received, 13 were late. Each of those had a stopped receiver, and none a stopped sender. The audit stays as it is, since it errs towards failing.

In the quiet run of 600, the first wave heard yes in slots 10 to 12. Of the second, 91 did in slot 26, and 15 more by slot 34, once they had seen some validator attest again. So a wave can take three epochs.

**The repeat.** M2800 did not show again. Two other things did:

- **The missed attestation** had one member in its restart, and another that stood still for 1.08 s in the same slot. That was the run's only stall. The host had taken much of the machine's CPU in the minutes before, but we did not measure it in this run. A wave leaves a committee of four no spare member.
- **One operator can hold up a wave for many epochs.** Of the third wave, 149 had heard yes by slot 67, and operator 363 only in slot 98. It named one healthy peer as failing. A peer that was once late counts as prompt again only in a duty that we collect, since only a collector sees a slow disk. The two share one validator, and 363's record has that peer's first partial in slot 94. The second wave's last operator fits less well: it had a partial in slot 38, and went on naming its peer until the next, in slot 47.

That is [P2801](../bugs/P2801.md). The rule is v0.3.1's, which does the asking, and this release has it too. Collectors that take turns would bound the wait at two or three epochs. That changes whom members send to, and was not built.

This form has 600 operators at twice storm's duties a second, and takes 13 minutes. It needs more epochs to be sure of its fourth wave:

    EPOCHS=13 SLOT_MS=6000 SLOTS_PER_EPOCH=8 bench/upgrade.sh runs/upgrade 600 10000 OLD
