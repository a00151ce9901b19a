# M1: If a command died or its store failed after the handovers, the whole batch stopped until a person acted

**Status.** Fixed where 2f + 1 former members can hand over at some time in the epoch before the watermark. The rest is [M63](M63.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A command died, or its store failed, after the handovers. With a failed store it printed "Reshared". The same followed if it ended while over f members had not handed over, although those were sound a moment later.
Broke P4 and P50 of [the promises](../evidence/promises.md).

**Cause.** Only the pool built the certificate, and `attempt.run` returned when `keepNewCertificates` failed.

**Fix.** Rule 6 of the model of clearing, in `keymanager/passon.go`. A member that has handed over sends the request and its handovers to the other former members, until it has the certificate.
They judge it with the code that judges the pool's request, and only in the epoch before the watermark. Whoever has 2f + 1 handovers makes the certificate, which spreads like any other.
A tick is 1/32 of an epoch. A member with no limit refuses the pool in the last f + 1 ticks, and a fellow with k handovers in the last f + 1 - k. The pool leaves that time, and takes the next epoch if all have refused.
Before and after it tries a later watermark, the pool asks the former members for a certificate, and takes the earliest. Otherwise it would publish a later epoch than they sign from.
A command whose store fails still commits its resharings, and then fails. It counts no new key or import as done.

**Why it was held back.** With this rule, `TestTwoCopiesOfAPoolReplaceAtOnce` and `TestReplacingRescuesACommitteeWithAByzantineAndADeadMember` had missed over 1% of their duties on a busy machine.
Both passed twice with and without it on four quiet cores. With other tests on those cores, the first passed every run. The second failed one run of two in each of three builds, and the members' logs show two causes:

| Build | What the failed run shows | Fix |
|---|---|---|
| With the rule | One member handed over 550 ms before the watermark. The others were still verifying when the margin began, and refused. Meanwhile they ignored its handover. The command took three more epochs, and 28 duties were lost | The margin counts from when a request came: `TestARequestThatCameInTimeCountsThoughItsJudgingIsSlow`, which failed before |
| Without the rule, and with the rule so mended | The first handover came under 700 ms before the watermark, and the last certificates after it. 8 and 9 duties were lost | The pool asks nobody once over half of the time that it had reserved is gone, and takes the next epoch: `TestHandoversThatWouldBeCertifiedAfterTheirWatermarkWaitForTheNextEpoch` |

**Cost.** The key manager's message has the optional field 100. A resharing waits for the next epoch up to f + 2 ticks sooner: 36 s at f = 1 on Ethereum. One that is slow after its dealing may take an epoch more.
If the pool takes over two slots to commit, each former member sends up to 128 KiB to each fellow in a quarter of a tick. A resharing that one honest member has handed over now takes effect, even if its command has failed.

**Limits.** A member follows nobody until the witnesses have answered it ([S87](S87.md)). Members of earlier releases pass nothing on, and follow nobody. A stop is not passed on. A member forgets the request when it restarts, and then [makes it anew](M45.md).

**Tests.** `TestDutiesGoOnIfThePoolDiesAfterTheHandovers`, `TestDutiesGoOnIfTooFewMembersHandOver` and the script `store-fails-after-handovers.sh`, unchanged. `TestDutiesGoOnIfThePoolDiesAfterOneHandover`.
In the key manager, those of `passon_test.go`, and in the coordinator those of `pooldeath_test.go`. The tests of what the pool does with half a handover now lose the frames that would complete it.

**Attacked.** By running: the three tests of replacing with real processes on busy cores, which found [M90](M90.md). Two liars of seven at each edge of the margin, which held: `TestTwoLiarsThatPassARequestOnStopAllOrNone`.
With nothing passed on, the fix's tests fail. A restart across the watermark found [M92](M92.md).
By reading: a liar can bring about only a handover that the hot key could have asked for, with this epoch's proofs of 2f + 1 new members. So a pending share that was dropped counts for nothing.
`pool discard` and a cancellation never took a logged sharing back. A mandate of version 3 only narrows which sharing is logged. A pool that puts its handovers off takes a certificate that another copy has had made meanwhile.
A liar that begins a handover may leave up to f receipts out of the certificate.
