# Was any test weakened?

**2027-01-05 · commit a63b8fb · holds**

**Result:** Yes, several were, and they are restored. One of them then failed, and showed that a command could empty the pool's cluster file.
[A second check](#a-second-check-at-dd0dfc4) found no more weakened tests, and left five findings open.
[A later check](#from-76e97cd-to-8eda79f) restored three tests, and found one new excuse in the simulation's judge that narrows a promise.
The changes to the tests of signing after v0.3.1 have [their own file](changed-tests-signing.md).
So have those of [the pool, the engine and the runner](changed-tests-pool.md).

Between `cfc4093` and the pool's log, 64 test names vanished, and many more tests were ported or changed.
Somebody who had written none of that read the difference in the tests, the scenarios, the mutants, the models' searches, the `Makefile`, `.ci/run` and the judges.
No scenario file has changed. All that has left `make test` is in `make scenarios` or `make sweeps`, and `.ci/run` calls both.

## Weakened, and restored

| Test | What it had lost | Now |
|---|---|---|
| The cluster file stands in for silent members | It was deleted, since the pool no longer reads that file. But the pool still wrote it. | **Restored, it failed:** with an old store and silent members, a command left 0 validators in `cluster.json`. The pool now keeps each valid certificate and a longer log. The test of an edited file is back too. |
| `TestThePoolAndAnyFOperatorsKnowTooLittle` | It no longer knew the dealt values, just as all of them began to cross the pool. **It passed with each value planted in the clear after its box.** | It opens a second copy of each deal. That planted bug fails it. It checks each dealer's threshold again. |
| The pool's two sweeps of crashes | They skipped two kinds of request, and then two steps of three. No target of `.ci/run` ran the rest. | They skip no request. `make sweeps` crashes at every step, and `.ci/run` calls it. |
| The simulation's judge, after seeds 7000000212 and 7000000500 | It counted every delaying member as faulty whenever over f nodes were baited. | It does so only if a node did name a higher source, over f members start in that epoch, and that member is one of them. That is the known lock-out. The first 600 seeds of the range pass. |
| A cluster file with validators removed | `verify` had refused it, and now called it valid. | The file has no signature, and an unfinished validator is rightly absent. So `verify` warns, and counts them. |
| The folder of pools is read again; a former member is a passive peer | Both were deleted with no replacement, though the code stayed. | Both are back. |
| A deposit that is in no batch; a thief's watermark on a finished import; a padded certificate fits; a replaced operator gets no seat | Each was lost in a merge of tests, or could no longer fail. | All four are back. |
| `TestSevenOperators` | It would have passed with no erasure at all. | It wants at least one. |
| `TestWrongFields`' sample | 5 cases, where it had 8. | `make sweeps` runs the 8. |
| Spin: `EPOCHS=4 LAG=0`, and `HANDOVER EPOCHS=3 LAG=0` | The first had left `make model`, and the second the deep searches. | Both are back. The second holds in 41,716,259 states. |

## Weakened, and not restored

The new rule 5 makes a search of `recovery.pml` up to 15 times larger, and three deep searches are no longer run to the end:
`EPOCHS=3`, `F=2 HANDOVER SLOTS=1 LAG=0` and `F=2 EPOCHS=4 SLOTS=1 LAG=0`. [The models' page](../../model/README.md) lists them as left out.

## Looser, because the rule has changed

| Test | The new rule |
|---|---|
| A member whose node announces no block votes only when the wait ends | Nobody asks for attestation data before the block or the wait's end. |
| A node with no block of the epoch contradicts nothing | That holds only in an epoch's first slot. The opposite is tested for later slots. |
| The audit excuses a member that is behind | The format's third edition says so. Its other changes are stricter. |
| A step of our clock is a start over two skews, not one. A clock that is ahead stops at 2 s, not 1 s. `doctor` follows. | Two legal steps must be no start, and a clock 1 to 2 s ahead only delays. The new bound on steps is tested to 1 ms. |
| A spare with the block sooner is not asked, and a fork that only a spare lists stops nothing | While the first node is healthy, a spare's wrong answer costs no duty. |
| `TestWrongFields` allows a wrong source, only where every member's first node lies | A wrong vote that is not slashable may be signed if 2f + 1 members' nodes lie. |
| Recovery's property test counts backers, not writers. `PLAN_OLD_EPOCH` is gone. | The sources of signatures never fall. Writing a plan binds nobody. |
| A vouch for an emptied store is refused | That vouch was the fault. |
| An old share is kept while the liar has no new one, in `TestSevenOperators` and `e2e/replace_test.go` | A member erases only on proofs from every new member. Both tests want a stored limit either way. |
| Random histories allow two sharings for one list of members | Lost shares are dealt again to the same members. |
| An import's certificate needs a threshold of receipts | One dead member must not block an import for good. A new test shows that the command is still done only once every member holds a share. |
| The simulation's judge, after seeds 3734772404 and 8362298735, excuses a member whose local node fell silent under a clock that was far ahead | A node's last reading keeps its veto. The excuse lasts as long as the silence, though the veto ends after 32 slots. |
| The log lets any past resharing be dealt again | A key whose only threshold is of an old generation must come back. Two new tests hold what the refusal protected. |
| Drawn histories: the staker may also import again and add operators, and a takeover needs three serving operators | Commands alone must bring a validator back, and these are commands. Only a takeover that drops a key's entries excuses its stop, as that command warns. |

## As strict

| Test | Why |
|---|---|
| The simulation's judge, after seed 2233439229 | It judges the vote by the committee that can have signed it. No vote goes unjudged. |
| The lie in `finality_test.go` | It now covers exactly the one epoch that the test names. The expectations are the same. |
| Mutants `adopts-an-earlier-epoch` and `few-confirmations` | Planted again, each fails its unit test, and also `TestNoHistoryEndsInASlashing`. |
| Mutant `limit-lost-at-restart` | Planted again, it fails its unit test. A stored limit that loses its source on the way to the engine fails two tests of the key manager. |
| The two mutants of a node's clock that jumps | The bugs are the same. Planted again, both fail the check `unnoticed`, at its first seed. |
| `TestARestoredOperatorLearnsFromAnyPeer` | The old world let a stranger's frame through, which no real link does. |
| The rest of the coordinator's attacks, the DKG's cheats, and the engine's and the adversary's tests on the real driver | Each old case has a new one, or attacked the registry or the inventory, which are gone. |

## A second check, at `dd0dfc4`

Another reader, who had written none of it, read the tests' difference from `427b7f4`, and the whole judge of `lab/histories`.
No test was weakened to hide a failure. But one excuse of that judge covers a real way to stop a validator.
Each trial below used a scratch copy of one file. No Go code has changed.

### Open

1. **A takeover that drops a key's entries can leave that validator stopped, and no command that we tried brings it back.**
   The histories excuse that, in 29 of 20,000. Their staker never runs `pool apply --dropped`, which the status advises.
   We ran those 29 seeds with no excuse, and 21 failed. We then also appended the dropped entries from every copy, and 24 failed.
   A seed does not fix the schedule, so the two counts do not show that appending harms. It did mend seed 1579, three times of three.
   In 7 of the 24, no member of the key was gone. In seed 10939, all four members hold certified shares of generation 1, and two have stored a limit.
   `resume` and `refresh` there say "it holds no share". We did not find out whether any copy still knew the dropped entries.
   So "commands alone bring back every such validator" does not hold after such a takeover.
   [The histories' entry](pool-histories.md) says that `docs/safety.md` names this case. That page says only that a *fork* can stall a resharing.
   [That entry](pool-histories.md#outside-the-promises) has the cure that followed this check, and the 8 that remain.
   The excuse also takes any dropped entry of the key, even one that the staker's own last takeover drops.
2. **The present code has not met 10,000 histories.** The 20,000 ran at `a63b8fb`. The rule for old generations and the judge have both changed since, and 1,500 ran after that.
3. **No test sends a wrong token to the status port.** With the comparison planted to accept any token, the tests of `node/monitor` pass. We found no such test elsewhere.
   That token guards `vouch`, `reload` and `hear`.
4. **`splitkey hear` believes whoever listens on the port.** The contact file outlives the server. We closed the server, and let a stranger answer 200 on its port: the client reported success.
   So while the operator is down, another local user can make the command say that an urgent notice is saved. The command should first see that the folder's lock is held.
5. **The histories' `sortKeys` passes over some keys without counting them.** Those are live sharings with no certificate and over f listed members gone, and keys that a takeover has dropped whole.

### Verdicts

| What | Verdict |
|---|---|
| Histories: a takeover is demanded only with three serving operators | Right. Three must endorse one, and each stopped key still fails the history. |
| Histories: the staker imports again, and admits operators again | Right, since these are commands. Importing again assumes that the staker has kept the whole key. The histories' entry omits the admission, which is a fourth change. |
| Histories: a takeover after a locked entry has named dead witnesses | As strict. It is tried once, only with over f witnesses gone, and the log must then decide. Seed 4561 passes. |
| Histories: new shares lost in the epoch of their proofs; over f former members without their limits; a dropped import | These are exceptions to the three promises, and `docs/safety.md` states each. The first excuse has become narrower. The last skips every check of that key's committees. |
| The parser's four "not built" cases | As strict. Those keys are built, and five cases refuse their bad values. |
| The audit judges a late partial by `sent_ms` | Looser, as the scenario format demands, and only with real packets. A partial with no stamp is judged by its arrival. Four new cases hold that. |
| `SWEEPS` | Nothing is lost. `make test` skips, and `make sweeps` runs, one pattern over the same packages. It matches 22 tests, and `.ci/run` calls both targets. |
| The simulation's excuse for a silent node | Stricter. It now ends 33 slots after the silence began, plus the slot that every such fault gets. The veto lasts 32. This replaces the last sentence of its row above. |
| `logwriter`'s `checkHeldElsewhere` | Sound. Silence, a missing notice and an earlier vote each fail the command. The notice is spread first, so a liar can only make the command report a failure. It covers only operators that answered the announcement's first poll. |
| `splitkey hear`, against a web page or a local user | Neither can give the operator a notice. No token or a wrong one gets 401, a preflight 405, and a foreign host name 403. The token's file has mode 0600, and the page, the status and the metrics do not show the token. |
| `splitkey hear`, with a bad file | Harmless. An empty body, 17 MiB of noise, a torn file, another pool's notice and an old hot key are all refused. A file with one forged notice saves none. |

## The last three changes

Another independent reader judged these at `e424b27`, by reading.

| Change | Verdict |
|---|---|
| The test of a stop has 160 sync positions, where it had 32 | The same assertions. With more contributors, "at least one" would miss a stop that loses only some |
| The simulation excuses a wrong checkpoint if every honest signer was a snapshot on its old time, under bait, after the deadline | Accepted. Our first form of this excuse was too wide |
| The histories' excuse after a takeover that drops entries | Stricter than before |

## From `76e97cd` to `8eda79f`

Another reader, who had written none of it, read the difference in the tests, scenarios, judges, models, mutants, `Makefile` and `.ci/run`.
That reader also read each later edit of a test that was new in this span. The 12 scenarios of the format's authors equal our copies.

### Weakened, and restored

| Test | What it had lost | Now |
|---|---|---|
| `TestNoLeaderTakesTheFees` | Its load had a bid in every slot, after a run had lost envelopes. So the liar never got to build a payload. | The old load is back. It passed 25 runs of 25: eight seeds once, and the default seed 17 times. The whole file passed too, with 1,056 of 1,056 blocks. It also passed 16 runs at `c27dbfc`. We did not see the failure again. |
| The crash sweep of labels and bars | It repeated every command after the crash, so **it could not notice a lost change.** | It first checks that the log has every change that a command had confirmed. |
| `TestNearLiarsCannotUseUpTheTimeThatAFarMemberNeeds` | Its liars' delay went from 280 to 400 ms. | It tries 16 delays, up to 600 ms. Both old ones are among them, and all pass. |
| Mutant `planned-source-waits` | A change of timing let it survive its seed. | A new unit test catches it. The seed still runs in `make sweeps`. |

The sweep's first form still fails at one step. There the pool confirms an entry, reaches nobody with it, and then gets an older store back.
A command that only reads then shows the log without that entry. The entry is not lost: the witnesses are locked on it, and the next command that writes finishes it.
The sweep now has that command finish the entry before it counts.

### Looser, because the design has changed

| Test | The change |
|---|---|
| **The simulation's judge excuses a block whose leader fails after its go-ahead** | This narrows the third promise: one crash can lose a block of over 272 KiB. [safety.md](../../docs/safety.md#a-byzantine-leader) says so. Only the new range of seeds has such blocks, and its first 903 seeds never used the excuse. The audit has no such excuse. |
| `TestALargeBlockDoesNotWaitForASlowBulk`: 1,550 became 1,750 ms | The block lands after 1,700 ms, so the old limit fails. The leader needs a round trip to see that its bulk is slow. The test has no fault. |
| `TestALeaderThatLiedLatelyIsPassedOver`: 100 became 300 ms | The next leader's bulk is now awaited, and the block lands after 220 ms. With the rule taken out it takes 470 ms, and the test fails. |
| A leader that hears nobody | Its block once landed by 1.2 s. Now it gives no go-ahead, and the next leader's block must land by 3 s. |
| `TestAFarMembersPartialIsWaitedFor`: lags of 50 and 120 became 40 and 110 ms | The old lags now cost two pairings, and no duty. The longer wait had let a liar delay duties. |
| The stalling liar may send a proposal's frames after 126 ms, not 700 | A proposal's rounds are shorter. Every other frame has the old bound. |
| The links' tests send no frame of 12 MiB | A block now travels in pieces. 300 frames of the new largest size take their place. |
| Drawn histories let a stopped or freed key lose its threshold | That is what leaving means. A new check holds each erasure to a mandate and to the member's own node. |
| `leaving.pml` has 2 epochs, not 3, and tries no freeing beside a stop | The model is new, and its search of 3 epochs did not finish. |

### As strict, or stricter

| Test | Why |
|---|---|
| Nine tests of one seed each | All nine seeds are in `TestSeedsThatEachShowedOneFault`, which `make sweeps` runs. |
| `engine/blocks_test.go` | `bulk_test.go` has both tests and the benchmark, in the new design's terms. |
| The histories' judge | Two excuses are gone: a key that stays stopped after a takeover, and shares lost in the epoch of their proofs. |
| The simulation's judge, after seed 9023288517 | Proposer preferences are signed in the slot before the proposal. So at a handover the judge now asks whether the former members were able. That is right: it is looser where they are down, and stricter where only their successors are. The audit's `ableBefore` still asks about the successors. |
| The audit | It judges a duty by the members of its epoch, and a block by the policy of its epoch. One test no longer needs to allow a wrong block. |
| `TestALostPacketCostsNoRetransmissionTimeout`: 1 in 200 became 1 in 100 | The network changed too, so that TCP alone fails clearly, with 7%. |
| The liar of `TestThePoolSeesEachCase` | The old liar did not answer the pool, which is another case. The expected sight and its two slots are the same. |
| The test of two dead peers leaves out the warm-up | The lab's chain keeps no sync messages there. Every measured slot still counts. |
| `status` and `pool status` must now exit with an error where a validator cannot sign | The texts are the same. |
| The test of the least bid: a delay of 400 became 250 ms, and every slot has a bid | It has no fault, and it gained the check that no low bid is taken. |
| `seats.pml`, `snapshot.pml`, `rounds.pml`, `shares.pml`, `resharing.pml` | Each gained behaviours or properties. Two switches replace `OPEN_MOVE_UNCOUNTED`. We read these, and ran no search. |
| The mutants whose text or seed had changed by `1a490c5` | We planted those of `76e97cd` again, and three newer ones. All nine were caught. Later ones we only read. |
| The tests of a resharing's pace | They set the first batch to 32, since the default has become 512. Their loads and expected sizes are the same. |
| `scenarios/demo.yaml` | It is longer, with the same faults. |

### The judge of preferences, read once more

A second engineer, who wrote none of it, checked the change for seed 9023288517. **It is sound, and may stay.**

- It changes only a proposal in a handover's first slot. Every other duty is judged as before.
- The old rule could not be met. The successors sign nothing before their first epoch, and preferences are due before that. In the seed all four former members had just restarted.
- The rule is now the same as with no handover: preferences are owed if their signers were able in the slot before the proposal.
- It catches more. We planted a bug: former members do not prepare for a successor's proposal. The new judge caught it in 2 of 3,546 seeds, 9000001392 and 9000003217. The old judge caught it in none of 3,410, and passes those two.

The seed's duty itself was not beyond every design. Its former members were well for some slots in which no attempt is due. Neither judge asks for such an attempt.

**The audit's `ableBefore` should change too.** It should ask about the generation of the slot before, where there is one.
As it is, the audit can blame a correct system whose former members were down. It also excuses lost preferences, auths and earnings where only the successors were down.
No safety check rests on it. It has since been changed so.

### `make test` on two cores

Eight virtual machines of two AMD EPYC cores each ran it, with the test vectors and without promtool. The modules were already on the disk.
No run failed, so no test has moved to `make sweeps`. `lab/virtual` takes the longest, some 155 s.

| Commit | Build cache | Runs | Seconds |
|---|---|---|---|
| `a1c753c` | empty | 8 | 361 to 437 |
| `a1c753c` | full, with no cached test result | 13 | 284 to 353 |
| `c27dbfc` | filled from another folder | 8 | 372 to 436 |
| `c27dbfc` | full, with no cached test result | 1 | 276 |
| `bed6127` | filled from other folders | 2 | 407 and 425 |

We ended six more runs at `bed6127` unfinished, with no failure so far.

## From `9b5a37c` to `4b7b0ba`

Another reader, who had written none of it, read each commit's change to the tests, mutants and judges. The last commit checked is `4b7b0ba`, and the runs are from `dd124dc`.
**No limit, timing, workload or seed was eased to make a test pass.** No scenario has changed, and no code of a model.

| Change | Verdict |
|---|---|
| The audit's `ableBefore` | Sound. It changes only a proposal in a handover's first slot. It is stricter where only the successors were down in the slot before. It is looser where over f former members were, and only they can sign preferences and auths then. That proposal's earnings are excused too, as with no handover. `TestPreferencesAreOwedByTheMembersOfTheSlotBefore` fails both ways under the old rule |
| `TestAClockThatIsALittleAheadIsWatchedUntilTheTrueLastChance` | It is new, and its range moved from 1,055–1,295 ms before the epoch to 910–1,290 ms. That is wider, and nearer to the edge. Each moment has shifted by 5 ms |
| Seed 8907400478, and six other new tests | Only added |
| Mutant `bid-is-not-held-against-offers` | The same bug, and the new unit test catches it. But `TestNoLeaderTakesTheFees` no longer does, so that test shows less of this rule than it did |
| Mutant `jumped-clock-is-not-watched` | The same bug, and the new unit test catches it. Its old seed still runs, but no longer shows the bug |

The reader also checked [the four restorations](#weakened-and-restored), and ran each once.

| Restoration | Verdict |
|---|---|
| `TestNoLeaderTakesTheFees` | The load is exactly the one from before it was weakened. It passed. The one earlier failure is still not explained by a run |
| The crash sweep of labels and bars | Stricter: it only gained a check. That check counts entries, and does not compare them. It passed |
| `TestNearLiarsCannotUseUpTheTimeThatAFarMemberNeeds` | Stricter: 280 and 400 ms are among its delays, with the same assertion. It passed |
| Mutant `planned-source-waits` | The same bug, and it is caught. Its seed still runs |

As with no handover, the audit asks only about the last slot before a proposal. Operators also prepare in two earlier slots, and the audit does not demand those.

### The lab's own tests of real packets

At `6138a6f`, `make scenarios` failed two tests that measure the lab's uplink of 10 Mbit/s. They got 6.1 and 5.7 Mbit/s, and the lab counted a third to a half of their packets as over 10 ms late.
Both ran in the suite's first seconds, while the tests beside them were starting. The tests that call `openLab` now run one at a time, before the others. Their limits and their traffic are unchanged.
An independent reader found them as strict in what they assert, but easier to pass, since they have lost that load. No operator runs in them.
No test now asserts that the lab keeps a link's rate on a busy machine. A scenario there may get slower links than it asked for.

## Since c99aaf23

### Takeovers and dropped entries

A reader who had written none of it read the tests and mutants in `4943601f`, `d719ed56`, `7d72de6f` and `69cd5e4a`, and ran the mutants.

| Change | Verdict |
|---|---|
| The repros of S9, L11, L12, L13, L15, C6, T1 and T9 | Only their marks were removed |
| `TestNothingResumesBetweenADroppedStopAndItsWithdrawal` | As strict. It reaches the same state by a takeover of v0.1.0 and the hot key, and asserts the same |
| Mutant `log-overruled-mandate-comes-back` | The same bug, caught by that test. Its old test still runs, but no longer reaches `overruled.go` |
| Mutants `command-ignores-dropped-entries` and `command-appends-a-beaten-list` | The same bugs at the moved lines, caught by the same tests |
| The histories' `checkOneCommittee` | Stricter in the new histories of takeovers, and unchanged in the others |

The fix of [L16](../bugs/L16.md) made these changes. [Another reader has checked them](#votes-partials-and-the-proofs-of-stops).

- The helper `orderStop` makes its proof for the present chain of mandates, as the command does.
- Witnesses now refuse a dropped mandate, so `TestNothingResumesBetweenADroppedStopAndItsWithdrawal` decides that entry by hand. Its assertions are unchanged.
- Mutant `command-imports-a-held-key` plants its bug in `held`, and `log-takeover-keeps-the-chain` names a test of the log alone. Each had got a second guard. Three more mutants follow changed lines.

### The marks, the scripts and the lab's judges

A reader who had written none of them read these changes. Three were looser than they had to be, and are restored.

| Change | Verdict |
|---|---|
| Scenarios whose `gloas_epoch` equals `fulu_epoch` were refused | **Restored.** They were valid, and the scenario format keeps such keys as they were described. One without builders passed before, and would have exited 2. The audit now excuses only the preferences, auths and earnings of the one slot for which nobody can prepare. The parser's case for the refusal is gone |
| The wait for a set-up's DKG rose from 1 to 10 minutes | **Restored.** It had risen for every mending and replacement, even with 40 validators, and would have hidden a stall. It is a minute again, but for the largest runs on under six cores, where [the old limit was wrong](../bugs/J5.md) |
| `known.Bug` and `known.BugByChance` | **Tightened.** A marked test that failed as expected was excused every other finding of the audit but a slashable signature: an overlap, say, or an unsafe release. No finding that concerns safety is excused now. A mark still hides a further loss of duties in its own test |
| `BugByChance` on three scenarios of stalling leaders | Sound. Each runs once, with no retry. They can no longer tell that [M12](../bugs/M12.md) is gone, and two tests of the engine do |
| The audit takes two dealings of one generation to the same members as one | Sound, and looser in one place: either dealing may sign anywhere in that generation's epochs. Each member has one slashing store for both, and a double vote across them is still found. Other members, another generation or an earlier epoch are still an overlap. The partials behind a signature must all be of one dealing |
| `offers.jsonl` has every operator, and `lookAtStore` leaves out keys with no index | As strict. The audit reads only the members' offers, and such a key has no duty |
| The 19 scripts in `e2e/testdata/scripts/` | The same as the ones that showed the bugs, but for their ports and `PATH`, and one `sleep 1` that became a wait for the proxy. A failed set-up fails its test |
| `TestKillsAtEveryStepOfADKG` holds the pool with a lock, where it had a pipe | As strict: the same call, the same kill after 10 s, the same checks. A pool that is not held there fails the test. Its case "the pool" passed, with 124 kills |
| The wait before `doctor` behind home routers, the relay test's channel, the shell's lock | As strict. The relay's test gained a check |
| `long-spell-without-finality` was given a test, and lost it again | It had none at `c99aaf23`. [M14](../bugs/M14.md) says why |

That reader also made `TestSignShowsWhoJoinsEachCommittee` expect a refusal where it expected a warning. Those changes are [checked below](#the-attackers-own-changes).

### Old shares and the clearing

A reader who had written none of it read the changes to tests, judges and mutants in `470090c5`, `b821a74d`, `4ebe0124`, `c1fe8d2f`, `77befdce`, `9c5e83bf`, `008de6a1`, `0114a93a`, `7a8ca760`, `22241c9b` and `4eeaeb85`. Nothing had to be restored.

| Change | Verdict |
|---|---|
| The repros of S1, S10, W5, C1, C3, C9, C10, L7, T6 and T8 | Only their marks were removed |
| The repros of S2, S8 and S14, which the clearing alone passes | Unchanged, but they now show less. With the clearing taken out they still pass, and so does that of S10. Tests of the key manager hold each rule apart |
| `TestAStoredLimitNeverRisesAndNoLowerWatermarkIsSigned` lost a line of its set-up | The rule has changed, to a stricter one. That line asserted a handover which the model shows to slash. A new test holds the rule both ways, and mutant `stored-limit-rises` is still caught |
| The second pool's made-up witnesses answer | As strict: without them its validators would sign nothing |
| `TestPolicyAndVouchComeFromTheLogAndOutliveIt`, `TestOnlyALaterVaultOutdatesACopy` | As strict: only a call has changed |
| The simulation's `excuses`, and the histories' `faultyMembers` | Stricter: each excuse gained a condition. The other histories are judged as before |
| Mutants `any-certificate-stops-a-share` and `limit-waits-for-the-log` | The same bugs at the moved lines. Both were run, and the same tests caught them |
| Mutants `stored-limit-rises`, `low-limit` and `no-limit` begin at later seeds | The same bugs. The first was run, and was caught at history 70. Each is now rarer in its search than it was |

### Imports, and the pool's store

Read by somebody who wrote none of these changes. Two had lost something, and are restored.

| Change | Verdict |
|---|---|
| The drawn histories' fault "loses its store", which nobody had edited | **Weakened, and restored.** A pool now takes its log from `cluster.json`, so that copy no longer lost its log. It now loses both files. The draws are the same, and all 18 mutants that name a history are still caught. |
| `TestVerifyRefusesWhatWasNotSigned` expects `pool create` to fail with no operator running | Right, by [T3](../bugs/T3.md). But no test was left that `pool create` succeeds with nothing to make. **Restored** in `TestAPoolIsToldWhatItsCommandsLeave`. |
| `world.reopen` hides `cluster.json` while the pool opens | As strict: the pool knows what it knew before, and the file is back before any command writes it. With the file left in sight, the package's tests passed too (two sweeps were not run), but for three whose premise is that no folder knows the entries. One was the test of [S7](../bugs/S7.md), which the file would have masked. |
| `TestAnOldStoreDropsNothingFromTheClusterFileWhileMembersAreSilent`, `TestAnEditedClusterFileIsNotTakenIn` | As strict. The first runs both ways, and the second keeps the file in sight. |
| Hand-made mandates for exits carry the limits of [T5](../bugs/T5.md) | As strict. Each names the key that shows it, for a year, so the limits are not what refuses it. |
| The key manager's fake `Liveness` says false for each index | As strict. It means what the empty answer meant. |
| The helper of `TestAnImportedHistoryOutlivesTheStore` calls the command's own function | As strict, and no longer a copy. Its faults, timing and assertion are the same. |
| The mutants `command-believes-a-misnamed-sharing`, `leave-history-from-the-store`, `log-backs-any-digest` and `command-takes-a-logged-import-watermark` | The same bugs in moved lines, with the same tests. Each was run, and is caught. |
| The mutant `leave-stop-by-made-up-members` | It now takes out the check for every certificate, and not only for a stop's. The same test must still catch it by a stop, and does. |

### The witnesses

A reader who had written none of them read the tests and mutants that the fixes of S7, C5, C7, C8 and W10 have changed. One test had lost its force, and is restored.

| Change | Verdict |
|---|---|
| `TestAnAdmissionOnARivalBranchIsShownAndCancelled`, whose text had not changed | **Restored.** It took any refusal, and its restarted witness now refuses until it has caught up. It passed with the cancellation taken out. It now fails then, in all three cases |
| The worlds of `logwriter` and `coordinator` carry the first answers, and the latter's keepers start a minute early | As strict. In a build that reported each refusal for a start, only S7's own tests met one: of all of `logwriter`'s, and of the 168 of `coordinator` whose files ask for votes by hand or as a thief |
| `force` helps the witnesses to catch up, and the virtual thief uses a witness's floor | Stricter than leaving them: a start would otherwise refuse for them |
| `TestATakeoverEndsAForkThatRestoresHaveMade`, `TestAPoolsMistakesLoseNothing`, `TestALogIsCurrentOnlyOnTheWordOfEnoughWitnesses` | As strict. Each needs the guardian's word, which is the rule's cost, and keeps all its assertions. The first two gained some |
| The repros of S7, C5, C7, C8 and W10, and `plantDropped` | Only their marks were removed. The helper plants the same bytes for one entry |
| Mutants `log-no-lock` and `log-earlier-round` begin at histories 17 and 60, and not 4 and 1 | The same bugs, and both are still caught by a history and by their tests. The second now lies beyond the three histories that `make test` draws |
| Mutant `log-move-outlasts-retirement` | The same bug at the changed line, and caught |

That reader's fix of [S19](../bugs/S19.md) changed the form of the guardian's word in two tests of `logwriter`, and one of them gained a refusal. Both are [checked below](#the-attackers-own-changes).

### Votes, partials and the proofs of stops

A reader who had written none of them read the tests, judges and mutants in `c34c5453`, `bf2e9d8b`, `df9197d3`, `fe78aa8c`, `3e886025`, `c1d32e8b` and `8d302e45`.
The reader ran the seven mutants named here, and each was caught. Nothing had to be restored.

| Change | Verdict |
|---|---|
| The repros of W1, W2, W3, T7, W4, W13, W16, M6 and L16, and the audit's test of J3 | Only their marks were removed. The audit's list of odd targets adds to its report, and excuses nothing |
| The rolling upgrade goes from version 10 to 11 | As strict: the same scenario, seed and assertions, and its control still leaves out the old frame. No test runs a real version 9, which [was done by hand](../bugs/W4.md) |
| The samples of frames are renamed, and their hash is new | As strict. Ten files are unchanged, and the old frame of partials is still held to its bytes |
| The lab's liar names its true basis, and sets `Timeless` | Needed to keep it as strong. It never names a false basis or none, which only `basis_test.go` tries |
| `TestAMemberThatIsLateForARefreshIsNotCalledALiar` | Stricter. Its second case has both old assertions, and the first adds that an honest member draws no warning |
| `TestALiarThatLeavesAReportOutGetsNoOldTargetSigned` | Stricter. It has ten delays, the old one among them, and its liar votes |
| J3's marked test of a block that is lost with its leader | Sound. It asks the judge directly, where it had relied on one seed |
| Mutant `wait-ignores-the-fork` | The same bug and test, where a vote's wait is now set. No mutant covers the old line, which now sets only the slot's own wait |
| `orderStop`, and `decideAsAnEarlierBuild` in `TestNothingResumesBetweenADroppedStopAndItsWithdrawal` | As strict. The proof is the same until a takeover. The same entry reaches every log, or the test fails, and `log-overruled-mandate-comes-back` is still caught there |
| Two tests of `FetchDropped` take a second result | Their assertions are unchanged |
| Mutant `command-imports-a-held-key` | The same bug, but broader: it now switches off both guards, so the loss of one alone is not shown |
| Mutant `log-takeover-keeps-the-chain` | The same plant. Its new test asks the log alone, and its old one still runs |
| Mutants `command-obeys-a-replaced-guardian`, `leave-proof-for-any-pool` and `leave-stop-without-the-key` | The same bugs at the changed lines, caught by the same tests |

### The attackers' own changes

A reader who had written none of them read the diffs of what the checkers of the four parts above had changed themselves. None of their mutants was run again.

| Change | Verdict |
|---|---|
| The histories' fault "loses its store" also loses `cluster.json`, and `TestAPoolIsToldWhatItsCommandsLeave` has one more command | Stricter. No draw has changed |
| `TestRestoredMembersEndNoCheckBeforeTheyHaveHeardTheWitnesses` shares its body with a new test | As strict |
| The key manager's fake member can be unplaced or lack a node, and `secondPoolOf` calls `poolOf` | As strict: by default both do what they did |
| The takeovers of `TestDrawnOldDisksSignBesideNobody` keep the witnesses | **Narrower** than its first form, which was as new and had not failed. It is right: a takeover could make restored members the witnesses, against the test's own premise and the model's assumption. But no drawn history now has such a takeover |
| `awaitKeys` waits a minute, or 150 ms of a core for each validator | Stricter than the ten minutes that it replaced. It is the minute of `c99aaf23` up to 400 validators for each core, and **looser** beyond, for the set-up alone |
| `gloas_epoch` may equal `fulu_epoch` again, and `ableBefore` excuses one slot | As at `c99aaf23` for the parser. The audit is **looser** by the preparation for the first Gloas slot of such a run, which nobody can make. A new test wants all the others |
| `known.neverExpected` | Stricter. Its names are the audit's |
| `TestSignShowsWhoJoinsEachCommittee` | Stricter: both cases now want a refusal and an unchanged file, and still the warning |
| `TestASecondPoolCannotMakeOurStatusCallHonestOperatorsLiars` and `TestARefreshEndsNoDoubtAboutWhatATakeoverHasDropped` | Only their marks were removed. The second takes any refusal of the refresh, and a test of the coordinator names the right one |
| `TestAnAdmissionOnARivalBranchIsShownAndCancelled` | Stricter: it takes fewer refusals |
| Two tests of `logwriter` make the guardian's word by `DraftGone` | As strict. The stale word is still refused for the log's last mandate, before its time is looked at. One gained a refusal |

### The statuses, and the race detector

A reader who had written none of them read the changes to tests in `dadced36`, `7eb34dd1` and `0214fd06`, and to `make race` in `158c5c8c` and `f11706c5`. Nothing had to be restored.

| Change | Verdict |
|---|---|
| The repros of W7, W8, W9, W11 and W25 | Only their marks were removed |
| The monitor's fixtures give their nodes a head of slot 70 | As strict. A head of 0 in slot 70 was no healthy node, and new rows hold the limit from both sides |
| `doctor`'s test calls `LeastOffset` | As strict: the same sums, moved |
| `index_unknown` is excused from `TestEachFaultShowsInEachView` | No old fault is excused. The new warning has a row in the monitor's table, and a script |
| The engine's tests in `0214fd06` | Only additions. No existing test, judge or mutant changed |
| `make race` gives the packages with virtual time one processor | The same tests run, and the detector goes by the order of events. It is a little weaker: one processor tries fewer orders, so a race on a path that only true parallel work reaches can be missed. The share database and the monitor keep all processors |
| `make race` skips the sweeps of two packages | That is one test, `TestASecondPoolCannotKeepANewValidatorOutOfService`, which is newer than `c99aaf23`. `make sweeps` runs it, without the detector |

That reader made the row "a failing store" of `TestOnlyALastingHaltMakesAStopFree` expect a no ([W11](../bugs/W11.md)). Another reader has checked that by reading: **it is right, and stricter.**
The store tries a fresh file at each commit, and the engine ends the halt with the first that works. So the row's validator may need the operator in the next slot. The set-up and the other rows are unchanged, and "an unknown fork" still wants a yes.

### What the parts above had not listed

That reader also went through each line that the test files of `c99aaf23` have lost, up to `c9735d28`, and searched their new lines for skips and marks. No further assertion was removed or loosened, and no test file was deleted. These changes were not listed.

| Change | Verdict |
|---|---|
| The histories' `noteSigners` counts a member only if it passes the fence | As strict in the old histories, which have no fence. Only those with a clearing count fewer signers |
| `TestALeaderThatLiedLatelyIsPassedOver`, and its watcher of proposals | Stricter: it also bounds when the next leader proposes |
| `shiftGenesis` calls `shiftGenesisAndHang` | As strict: the same two requests hang |
| The comment of `TestADenseAnswerTakesLittleMemory` names 33 MiB, and not 48 | Its body is unchanged |

### The witnesses' tellings, the owner's signature, and slow logs

A reader who had written none of them read the changes to tests in `97811f37`, `f4faab88`, `ee0269e9` and `cb1455fe`. Nothing had to be restored.

| Change | Verdict |
|---|---|
| `TestASnapshotWhoseClocksHaveStoodStillCatchesUpAgain` has other witnesses to call | As strict. The old one gave the snapshot nothing to ask, so no fix could pass it. The new one loses no time either, has a liar, and also wants a catching up. The case that is left has its own marked test |
| `TestATakeoverEndsAForkThatRestoresHaveMade` names two more witnesses as gone | As strict: that only makes the fork, and the assertions are the same |
| Stops that tests order by hand are signed by their owner | As strict. Without that they would be refused before the case begins. The thieves' stops are still unsigned |
| `FuzzFrames` waits for the pool's goroutine | Stricter: a panic there now falls on its input |
| The repros of S28, L20 and C8 | Only their marks were removed |

### The gate's rule for unseen entries

A reader who had written none of `26e918c0` went through its changed tests.

| Change | Verdict |
|---|---|
| Three tests no longer expect that retiring the lost witnesses opens the gate | Stricter. They had asserted S18 and S27 themselves. Each keeps its refusals, adds one after the retirements, and still demands that the command can go on, with `Risked` |
| In the coordinator's world a node is cleared only in its first process | As strict. It only fills a new field, and that world has no engine. So those tests say nothing of the real clearing |
| `takeOverByAnEarlierBuild` has a variant with witnesses | As strict: the old callers get the same takeover |
| Four mutants follow their lines | As strict: each plants the same bug |

That reader then changed these. Their check is in the last part.

| Change | Why |
|---|---|
| `TestAHearingCountsOnlyWithItsDroppedEntries` plants its hearings in the folder | The store's no longer counts ([S38](../bugs/S38.md)). The hearings and the assertions are the same |
| The mutant `command-takes-a-returned-generation-for-new` has a test whose members say nothing of their shares' age | The fix of [S32](../bugs/S32.md) is a second guard |
| The mutant `command-reshares-past-lost-witnesses` follows its line | The same bug |
| `TestWitnessesThatHaveMissedATakeoverLetNoSecondCommitteeIn` has its set-up in a helper, and no mark | It passes ([S31](../bugs/S31.md)) |

### The fallback, the sums and a proposal's turns

Checked by a reader who wrote none of these changes.

| Change | Verdict |
|---|---|
| W27's new `fallback_test.go` took the place of a file with two older tests | **Looser, and not listed.** Both are back unchanged in `oldtargets_test.go`, and pass |
| `followASkippedLeader` returns its network; the test doubles gain `Behind`, `CheckSum` and a context | As strict |
| `TestALargeBlockDoesNotWaitForASlowBulk` became `...WaitsForASlowBulkUntilTheLastCallAndNoLonger` | The old test demanded the early go-ahead, which is M4. The new one is stricter on who may sign, and looser on time, by M4's recorded cost. The blocks that this cost lost have their tests with [M51](../bugs/M51.md) |
| `TestALargeBulkFollowsTheDecisionToFMembers` and `TestALeaderIsNotBlamedForABlockThatItHadToProposeAgain` begin at the last call | As strict: the same assertions, and the same 500 ms from the block to its landing. The first has two near members now, since a bulk goes to all at once. The second still catches its mutant |
| `TestTheJudgeExcusesNoBlockThatWasLostWithItsLeader`, and the simulation's judge | Stricter: two excuses are gone |
| `TestALiarThatTellsTwoOffers...` moved its body to a helper | As strict |
| The mutants `bulk-go-ahead-while-deaf`, `bulk-large-on-the-leaders-word`, `bulk-trusted-without-go-ahead` and `envelope-is-not-waited-for` | Rerun, and caught. The last now plants an early go-ahead for every block, since the rule for envelopes alone is gone |
| The mutants `bulk-wait-ends-on-any-votes` and `round-outlasts-its-share` | By reading, the same bugs in the new lines |

### The fixes of M8 to M11

A reader who had written none of them read the changes to tests from `ea2e02f0` to `584805ba`. Nothing had to be restored.

| Change | Verdict |
|---|---|
| The repros of M8 to M11 | Only their marks were removed |
| The rig's `confirm` answers the operator's requests for reports with the asked plan | As strict. Without that, every test of a refusal would pass for want of reports. `confirm_test.go` has the cases with no answer |
| `confirmation-before-fsync` follows its line | The same bug, and it is caught |
| The simulation's `mayBeLockedOut` | Stricter: the old condition, and 2f + 1 planners |
| `TestAStartForgetsWhatWasHeard` | As strict for what still holds. It asserted the bug. It now shows that confirmations from two starts do not add up, twice over |
| `TestAVouchGivesNoSecondPlanForAnEpochWithAVote` | As strict. The old case wants no plan of our own and no vote, and the old assertion runs on a store with the vote alone |
| `TestADoubtfulSourceWaitsForASecondSlotAndForTheOthersWord`, last case | As strict: it asserted the bug. One member still dissents, and `lagging_test.go` holds f others from both sides |
| The store's versions and sizes, in its tests and in the upgrade's | As strict. The sample of version 3 is still read |
| The clearing's model keeps an adopted plan over a restart | Stricter: members sign more |
| Two tests want "still run" in place of "come back" | As strict. The first still forbids `splitkey vouch` there |

### The clearing, and the pool's store

A reader who had written none of them read the changes to tests in `0adecd71`, `5f6180a9`, `69b479c8`, `3a9934b6`, `fd94b0f1`, `8272fe65` and `a757b8ac`. Nothing had to be restored.

| Change | Verdict |
|---|---|
| The hash of the frames, the samples of version 10, and one more field in two literals | As strict. The old bytes are still read, as version 9's |
| The model's members adopt no plan at or over their limit | As strict: the product confirms and signs none there |
| The model does not count the signatures of a member that runs v0.1.0 | Only in the new search of upgrades. S25 states that limit |
| Two tests of doubt after a takeover restored old vaults | As strict, and undone with [S48](../bugs/S48.md). The demand that the status fails is stricter, and stays |
| `TestSilentMembersAreNoReasonToOverruleAFullerImport` | Stricter: it also forbids a last word |
| `TestARefreshMendsAKeyThatLostAMemberBeforeItsDeposit` | Stricter: it wants M7's refusal first, and then all that it wanted |
| The mutant `command-fresh-deposit-for-any-key` | The same bug, in the new text |
| The repros of S25, S26, M1, M7, M16, T12 and W6 | Only their marks were removed |

### The network's fixes, `e8bbf87e` and `30d2ffd0` to `e676778f`

Somebody who wrote none of them read each line that their test files and mutants lost.

| Change | Verdict |
|---|---|
| The repros of M2, M3 and W34 lose their marks | Stricter. Their bodies are unchanged |
| The mutant `relay-queue-is-unfair` takes out the lanes, and not a key's half of the queue | As strict: the same test must see that one key crowds out another |
| The mutant `datagram-no-copies` follows its line | As strict |
| `TestReadersCannotFillAHiddenOperatorsDownlink` sends a MiB in each of ten seconds, and not eight at once | As strict. The limits are the same and more is sent. A relay that drops needs a lasting flood to reach the lower limit |

### The changes that came with the attacks on the fixes

A reader who had written none of them read the lines that tests and mutants lost in those commits, up to `373fa8af`. No mutant was rerun.

| Change | Verdict |
|---|---|
| The stage's eavesdropper counts no call of an operator as a turn | As strict for what the test claims: each message between the pool and the watched operator still gets its kill, and the least count of turns stands. The few operators' turns that `f14934ad` counted by accident are gone. No kill is aimed at a telling itself |
| `TestAHearingCountsOnlyWithItsDroppedEntries` plants its hearings in the folder | As strict: the same hearings and refusals. In the store they would be ignored, and the test would pass for nothing. A new test holds that |
| S31's test has its set-up in a helper, and no mark | Stricter. The steps are the same, and the case that is left has a marked test |
| The mutant `command-reshares-past-lost-witnesses` | As strict: the same condition is taken out |
| The mutant `command-takes-a-returned-generation-for-new` takes out two guards, and has another test | The same bug, but **looser for the first guard**. With `all[name] = false` alone, the three tests of a generation that has come back were run, and pass. By reading, that guard alone counts only for a sharing that comes back before its watermark |
| The court's calls break when the other end is away, and it can play an earlier release | As strict. Now that calls stay open, an absent witness would otherwise still answer |
| `TestATellingThatIsOvertakenCostsOnlyItsOwnVote` asks for its second vote directly | As strict: the same assertions |
| The mutants `witness-believes-a-forged-telling` and `erases-without-proofs` | The same bugs, in the new text |
| The sample of `tell-vote` was written anew | As strict: `f14934ad` had no such step |
| `ff863ac0` removes two tests and five cases of the model | As strict: they came with the rule that it takes out. The older tests and `refused-limit-ignored` are as at `f14934ad`, but for one stricter demand. M20's mark is back |
| `db6ff003` removes six tests | As strict: they came with rule 6, which it takes out |
| The mutants `a-start-clears` and `unjustified-proposal` begin at other seeds | As strict: the same bug and check. A seed there only says where the search begins |
| The mutants `preparation-names-no-validator` and `confirms-to-whoever-asks` name a unit test, and no seed | The same bugs. **The first is looser as evidence**: nothing shows any more that the simulation finds it. The second is newer than `f14934ad` |
| The simulation's judge also demands the blocks that the audit excuses as withheld | Stricter |

Every mutant of `f14934ad` is still there, and no scenario file has changed. Four names of tests are gone. The first three have their verdicts above, and the last has only a new name:

| At `f14934ad` | Now |
|---|---|
| `TestALargeBlockDoesNotWaitForASlowBulk` | `TestALargeBlockWaitsForASlowBulkUntilTheLastCallAndNoLonger` |
| `TestAStartForgetsWhatWasAdoptedAndHeard` | `TestAStartForgetsWhatWasHeard` |
| `TestKeysAreImportedAgainOnceTheLostWitnessesAreRetired` | `TestAfterTheLossOfTheWitnessesOnlyRiskedKeysAreImported` |
| `TestWrittenPlansOutliveRestartsAndAdoptedOnesDoNot` | `TestWrittenPlansOutliveRestartsAndAdoptedOnesDoNotReplaceThem` |

The same reader then read the later changes, up to `d581e506`, and ran none of them.

| Change | Verdict |
|---|---|
| `fb109018` removes three tests and three mutants of stale headers | As strict as `f14934ad`, which had none of them. The clock's code and M10's marked test are as they were there. The fourth test of that file is kept in `instep_test.go` |
| The histories' staker uses `--risk-slashing` after the gate's refusal, from its fourth round (`24c0c96c`) | As strict on slashing: the judges and the rounds are the same. **Looser on duties**, and by more than the gate's recorded cost: it does so after any such refusal, without checking that former witnesses are gone for good. A gate that refuses for no reason would no longer fail a history. Since that verdict, it does so only if at least two operators are gone for good, which is stricter |

A third reader, who wrote none of them, read three changes up to `c06a5065`.

| Change | Verdict |
|---|---|
| The mutant `erases-without-proofs` also drops the name `inEpoch` (`7432c607`) | As strict. The name served only the call that the mutant takes out, so the bug is the same. Its test, its first history and the promise that must break are unchanged |
| `TestALargeFarCommitteeLandsASplitVoteInASecond` (M55) tries up to eight runs (`7432c607`) | Stricter. The scenario and its limits are the same, and it stops at the first run that fails, never at one that passes. With its mark off, all eight must pass |
| The histories' staker uses `--risk-slashing` only if `len(gone) > 1` (`c06a5065`) | As strict on slashing, and stricter on duties than `24c0c96c`. **Still looser on duties than before that**: the two need not be witnesses, and seven witnesses bear two. From seed 2,000,001 it now takes over f of one list of witnesses that are gone or have lost votes |

### The tests that the owner's proofs and the notes of imports changed

Read by somebody who wrote none of them.

| Change | Verdict |
|---|---|
| `TestEitherCopyMendsTwoImportsThatHaveRaced` makes the first of its two certificates by hand (`7d3d4600`) | As strict. The watermarks, the moment of the commit and every assertion are the same. Two commands can no longer make that pair, and `TestAnImportCoversARivalsThatIsLoggedMeanwhile` has their race |
| `samples.Check` skips a required field that a sample lacks (`7d3d4600`) | As strict. The sample has been decoded just before, so it can lack one only inside a record of an earlier version. The filled samples of version 3 have the field |
| Two literals in `poollog/rules_test.go` have a zero proof (`7d3d4600`) | As strict: the values are the same |
| The coordinator's `reopen` also removes the notes of imports (`748d30a1`) | As strict. Each test knows no more than it did, so the new guard hides nothing from it |

### The relays and the room of a log

Read by somebody who wrote none of these changes.

| Change | Verdict |
|---|---|
| The mutant `relay-has-no-budget` names `TestARelayReadsOneKeyNoFasterThanItsBudget` | As strict. The planted bug is the same, and the old test is unchanged. The new one fails when the key's budget is taken out |
| The relay tests' `connect` fails after ten virtual minutes | As strict. It hung before, and every test's own limit is far shorter |
| The mutant `log-cancellation-flooded-out` follows C36's line | As strict. No cancellation counts as needed, as before |
| `TestEverySettingMeansTheSameInAllThreePlaces` has a sample of a number | Stricter: only a row is added |
| The marks of C23, C27 and M35 are gone | The bodies are unchanged, and each fails without its fix |

That reader made one change, which [another has checked](#the-changes-that-came-of-the-attacks):

| Change | Why |
|---|---|
| `TestAWitnessWithAFullLogIsSilentOnlyIfItCanFollowNoTakeover` is now `TestAWitnessWithAFullLogIsSilent`, and wants silence of any full log | It demanded the answer that [S72](../bugs/S72.md) shows to be unsafe. That filling a log hides nothing is now `TestWitnessesStopVotingWhileTheyStillAnswer` |

### The changes of S31, S46, S50, M47 and J3

A reader who wrote none of them checked these.

| Change | Verdict |
|---|---|
| `w.reopen` also removes the folder's `takeovers/` (`d9a9f527`) | As strict. A test with a restored store still knows no more than that store. With the notes left in place, they would pass the tests of the guardian's note |
| `TestATakeoverThatAnOperatorShowsCountsThoughTheFolderCannotFollowIt` calls `loseLog` before its restore | As strict. That only removes files from after the backup, so the witnesses know less. Both refusals are still required |
| One more assertion for the note's witnesses, and the marks of S46 and S50 removed | Stricter |
| `TestTheGateWeighsTheEvidenceForManyKeysAtOnce` gives each key a goroutine | Stricter. The steps are the same, `make race` now runs it, and it was seen to fail there with a write to the map planted again |
| `clears` became `lacksClearing`, and J3's test lost its mark | As strict for the lower seeds, and stricter from 2,000,001. That test builds a bare world, so it would not notice a wrong value in `newWorld`. The value there is right |
| `nothing_signed` is in `notInVirtualTime` | As strict. It exempts only the new concern, whose own row fails without its fix |

### The witnesses' pause and prepares, checked by a second reader

| Change | Verdict |
|---|---|
| `fork.lie` sets the liar's memory of a telling to nil, and no longer clears the map (`f0b0e7dc`) | As strict. With a cleared map the liar would read its saved telling, and stop lying |
| The mutants `witness-ignores-the-others-clocks` and `witness-votes-at-once` follow their lines | As strict: the same bugs and tests. Both were run, and caught |
| The mutant `log-writer-ignores-locks` follows a renamed condition (`748d30a1`), and was not listed | As strict. No lock is ever finished, as before. It was run, and caught by its test and by the history of seed 47, from which it now starts |
| `reopenWithClusterFile` also removes the notes of dealt imports (`748d30a1`) | As strict, by reading. Each restored store knows no more than it did, so the new guard hides no other |

### The tests of the duties' fixes, and the verdicts' judge

Checked by a reader who wrote none of them.

| Change | Verdict |
|---|---|
| `TestASecondStaleDateHeaderHidesNoSnapshot` (S43) is back in a new form | As strict on signing: the same 24 cases, looked at four times as often and for longer. It allows two slots for the start, where it allowed 4 s, and nothing may begin meanwhile. It fails at `430d0b19`. It had lost its check of the state before the snapshot, which is back |
| `TestALargeFarCommitteeLandsASplitVoteInASecond` (M55) is unmarked, and among the sweeps | As strict. It fails with the fix taken out |
| The mutant `leader-takes-the-first-head` follows a new argument | By reading, the same bug |
| J3's test, and `TestTheGateWeighsTheEvidenceForManyKeysAtOnce` (M47) | By reading, as strict, and stricter. J3's test covers one function. The histories themselves fail without S1's or S8's fix: see [J9](../bugs/J9.md) |
| `TestDrawnVerdictsAgreeWithTheChain` was reshaped after failures, before it landed | Looser than its first form. With the droughts of W63 taken out, 3 of 59 runs fail (seeds 30, 37 and 54), so its usual two seeds would not notice. With only the problem `nothing_signed` taken out, none of 30 does. It passes a member that says `handover_open`, whatever else is wrong, and any warning at one glance counts. One failed status excuses the pool for that span. It never draws two episodes of faults at once |

The same reader then changed two judges, for [J9](../bugs/J9.md) and [J10](../bugs/J10.md). [Another has checked those](#the-changes-that-came-of-the-attacks).

### The tests that the passing on of handovers and C15 changed

Read by somebody who wrote none of them.

| Change | Verdict |
|---|---|
| Three tests in virtual time, four of the coordinator and `failHandover` lose the passed-on frames (`f0896f9f`, `e6be52cb`) | As strict. No assertion, limit or timing has changed, and no other frame is lost. Each needs half a handover, which still arises beside members of earlier releases. Without the loss, the members would do what the test asks of the pool |
| `TestAShareThatIsDealtAgainKeepsItsGenerationsLimit` makes three members deaf for an epoch (`f0896f9f`) | As strict. They hear again before the dealing that it judges |
| The audit in virtual time takes sharings from the members' vaults (`f0896f9f`) | Looser: in every run, it no longer found a resharing that a successful command had failed to record. Now it takes them only after a command has failed. It holds them to the same rules as the pool's |
| `TestValidatorsThatHaveLeftDoNotSwellTheVaultWithoutBound` accepts one refusal (`a162f419`) | As strict. The keys, the timing and the bound are the same, and it fails without the refusal. Alone it would pass if every seat were refused, which the test after it rules out |
| The mutants `no-later-watermark` and `stored-limit-rises` begin at later seeds | As strict: the planted bug and the judge are the same |

### The changes that came of the attacks

Checked by a reader who wrote none of them, by reading unless a run is named. Every test function of `c06a5065` is still there under its name, and no scenario file has changed.

| Change | Verdict |
|---|---|
| `TestAWitnessWithAFullLogIsSilent`, renamed, wants silence at a room of 5 MiB too (`5edcc36f`) | The rule has changed, and the test is as exact: both answers are still required. **Looser on duties** than its first form, which is [S72](../bugs/S72.md)'s cost, and [M80](../bugs/M80.md). `c06a5065` had neither the test nor the room |
| The relay tests' `thin` has a field `slower`, and `offeredBlock` a variant with a gas limit | As strict. Both are zero in the old tests |
| `TestATunnelOutlivesTheRotatingLinesThatItBeganOn` makes a first call (`5bfe92c7`), and was not listed | As strict: the same votes and bounds. That call hides no failure that was seen: 62 runs passed without it |
| The mutants `command-ignores-a-takeover-that-it-is-shown` and `command-takes-a-return-for-new` name new tests (`8d0b07de`) | As strict. The same bugs, and the old tests are unchanged. Both were run, and caught |
| The histories judge a process that has only found its plan by the clearing of the plan's writers ([J9](../bugs/J9.md)) | As strict. It still counts as a signer, and is excused only if every writer was blind. A plan that no process wrote gives no excuse |
| The histories take a limit from `SetSigningLimit` for the member's own (J9) | As strict. Only the judge of a handover calls that, and a certificate's limit comes another way. The two histories are kept as a test |
| The verdicts' judge passes "can sign" of a silent validator whose members have voted for others ([J10](../bugs/J10.md)) | **Looser.** One key that was stopped, and called able to sign, passed in any run if the pool named its missed votes. It now takes late nodes during that silence, as seed 109 had, so it is looser only there. Seeds 1, 2 and 109 pass. [Another has checked that narrowing](#j10s-narrowing-and-l53s-test) |
| The views' "handover with no certificate", and the other tests of half a handover, lose the frames that pass one on | As strict. That is one more fault, and the timing and the assertions are the same. `TestAThiefOfTheHotKeyGetsNothing...` so says nothing of a thief beside members that pass handovers on |
| The audit of a virtual run takes certificates from the members' vaults only after a command has failed (`1df8fc5c`) | Stricter than `f0896f9f`. **Still looser than `c06a5065`** in such a run: one failed command excuses every generation that the pool has not recorded. Each certificate is verified, and the rules on slashing are the same |
| `TestValidatorsThatHaveLeftDoNotSwellTheVaultWithoutBound` accepts one refusal by its text | As strict on the bound. A member that refused at once would pass it, but not the new test beside it, which requires six seats |
| The mutants `no-later-watermark` and `stored-limit-rises` start at later seeds | As strict: the same bugs and broken promises |

### The tests that M78, W76, J11, L53 and the notes of imports changed

Read by somebody who wrote none of them.

| Change | Verdict |
|---|---|
| `TestAnEarlierCommandRefreshesWhileHalfOfTheWitnessesAreUpgraded` lets two witnesses call, and cuts before their restart (`91751a78`) | As strict. The cuts and the assertion are the same, and the cuts now also stop those witnesses' own challenges. It was run with the call for standings taken out, and failed |
| The mutant `log-reader-gets-votes` follows a new signature | As strict: the same bug and test. It was run, and caught |
| `askForHandovers` is split in two (`f695ca0a`) | As strict: the same steps and checks |
| The histories' `mend` runs a command once more after "move it away" ([J11](../bugs/J11.md)) | **A little looser.** The second run is judged in full, and there is no third. But the excuse holds once any copy's store has been damaged in that history, not only this one. So a false "move it away" about a sound store now passes there, and the same commit gives that advice for every plain SQL error. A history with no damage still fails on it. Its author has since tied the excuse to the damaged store itself, which nobody else has read |
| `TestALoggedStopThatANotedTakeoverHasDroppedIsNotCarriedOut` (`282aa157`) | Stricter. It only gains checks, after the old ones |
| `TestNoKeyIsImportedAgainWhileItsImportCannotComeBackYet` gains a third import (`f6af1371`) | Stricter. Its mutant was run, and caught |
| `moveTo` and `importAfterALoss` are split, and the test of C29 loses its mark (`3f627e19`, `fb71e6be`) | As strict: the same steps, in the same order |
| `TestEverybodyIsToldThatANodeRefusesLiveness` copies its keystore (`8e4298a1`) | As strict: the same keystore and checks |
| `never_stuck` in `noted.pml` excuses `imported` (`9ed84128`) | As strict. After an import, no command was ever heard by all four witnesses, so that case was excused already |

### J10's narrowing, and L53's test

Read by somebody who wrote neither.

| Change | Verdict |
|---|---|
| The verdicts' judge excuses "can sign" only beside late nodes (`5433726d`) | Sound. It only adds a condition, and the seeds draw what they drew. Of seeds 80 to 119, all pass, and the excuse is used once, where late nodes cover most of the silence. **Still looser than before J10** in one way: any overlap with late nodes will do, however short and whoever's they are. A stopped key is still caught by any three epochs of its silence that have none |
| `TestALoggedStopThatANotedTakeoverHasDroppedIsNotCarriedOut` ([L53](../bugs/L53.md)) | **Not strict enough**, by reading. It passed if members had handed over and so stopped signing, as long as they had not yet erased their shares. It now also requires that none has a limit, and that the key signs an exit under the takeover's log (`282aa157`). The fix passes that |

### The tests that S83, S91 and W73 changed

Read by somebody who wrote none of them, and not run.

| Change | Verdict |
|---|---|
| The tests of S83 and S91 lose their marks as known bugs (`ee17d138`, `d71fdb31`) | Stricter: they must now pass, and nothing else in them has changed |
| `TestEverybodyIsToldThatANodeRefusesLiveness` imports once more (`8ce82525`) | As strict. One more assertion, and the others are the same |
| `TestAnImportedKeyFirstVotesInItsFirstEpochOrTheNext` is new, and was changed after its first draft had failed (`8ce82525`) | As strict as that draft is said to have been, for active keys: N or N + 1, and all twelve must vote. Pending keys get a later window, no wider, and the command's words were changed to say so. The draft was never committed. It holds the system to the words, and would pass without them: the test above is the one that fails |
| `d71fdb31` wrote its tests over `TestAKeyWhoseImportWasDroppedGetsNoSecondCommittee`, of [S9](../bugs/S9.md), and did not list that | **Looser**: the test was gone. `32aabb20` has put it back unchanged |

### The tests that C29, S96, S98 and S99 changed, read once more

By a tester who wrote none of them.

| Change | Verdict |
|---|---|
| `TestRefreshesOfOneKeyDoNotSwellTheVaultWithoutBound` loses its mark, and `moveTo` is split (`3f627e19`) | Stricter: it must now pass, and did. The 20 refreshes, the bound of 16 and the helper's steps are the same |
| `importAfterALoss` gets a hook (`fb71e6be`) | As strict. The hook is empty for the old callers |
| `TestEverybodyIsToldThatANodeRefusesLiveness` copies its keystore (`8e4298a1`) | As strict: the same bytes, commands and checks |
| `never_stuck` in `noted.pml` excuses `imported` (`9ed84128`) | As strict. The excuse is never needed: a full search without it found no error. The new guard of `showIt` removes no run of the old model |

### The tests that W91, J11, L64 and the late fixes of the tools changed

Read by a tester who wrote none of them. Runs are named.

| Change | Verdict |
|---|---|
| `TestAnOperatorKnowsWhenItCanStop` asks five rows an epoch later (`63628ca1`) | As strict. The old moment is still asked, and now wants the no that [W91](../bugs/W91.md) demands. The five rows keep their place in the epoch, their absence, their answer and their words. The later yes is that fix's recorded cost |
| `TestAKeyWhoseImportWasDroppedGetsNoSecondCommittee` is back (`32aabb20`) | The same text, but **it no longer guards [S9](../bugs/S9.md)**. It was run with the gate taken out, and passed. With the notes of imports out too, the second import succeeded, and it still passed: since S91 the first committee waits, and the test looks only for a slashing. It should require the gate's refusal. The gate's mutants name other tests |
| The histories excuse "move it away" only beside a mark of damage (`71998847`) | Sound, and stricter than J11's first form. The mark follows its store into backups, goes when that is lost, and is used up by one excuse. A sound store that gets this advice fails the history again |
| The mutant `builders-through-a-change` names another test (`1c3de399`) | The same bug. It was run, and caught. `TestAFeeRecipientHoldsFromItsEpochAndNoDutyIsLost` is unchanged, but no longer shows that the pause is needed |
| `TestAMandateTravelsToTheGuardiansAndBack` and `TestNoBuilderIsAskedUntilItCanKnowTheNewFeeRecipient` gain cases | Stricter. No old assertion has gone |
| `TestVerifyRefusesWhatWasNotSigned` passes an empty set; the tests of an import's registration, of its histories and of a syncing node's exit get helpers | As strict: the same inputs and checks |
| `notInVirtualTime` rewords one reason (`aefdccc4`) | As strict. No check has changed |
| `TestAnOfflineGuardiansAdviceOnAnUnknownTakeoverHolds` removes the folder's notes after the signing (`c14f668c`) | As strict. That restores the state which it had tested, that of a guardian on another machine. Its assertions are the same |

### The tests that W100, W103, S115 and S9's guard changed

Read by a tester who wrote none of them. Runs are named.

| Change | Verdict |
|---|---|
| `TestAPoolIsToldWhatItsCommandsLeave` runs two more commands (`87ae972d`) | Stricter. No old assertion has gone |
| `TestARequestIsRepeatedOnlyUntilTheDeadline` reads the body in its own handler (`824ee96e`), and was not listed | As strict: the same steps, in the same order |
| `TestRunningMembersEndNoCheckWhileOnlyDeadWitnessesHaveAFullerImport` loses its mark (`ff45d398`) | Stricter: it must now pass, and did. Nothing else in it has changed |
| `TestAKeyWhoseImportWasDroppedGetsNoSecondCommittee` requires the gate's refusal (`9b554f45`) | Stricter, and it guards [S9](../bugs/S9.md) again. It passed, and failed with the gate's second rule taken out |

### From `b9439d7c`: the fixes of stops, second imports and lost watermarks

Read by a tester who wrote none of them. Runs are named. No test is gone but by renaming, and no scenario has changed.

| Change | Verdict |
|---|---|
| `TestAThiefFinishesNoStopThatASecondTakeoverKeeps` loses its mark, and `TestARefusedStopOrdersNothingForAThiefToFinish` is new (`0097caea`) | **Looser since [L70](../bugs/L70.md)**, whose rule refused first: both passed with their own fixes out. **Restored**: their thief now has a fresh proof. Both fail without rule 15 for stops, and the second also without the gate's look before an order |
| `TestAFolderKeepsTheNoteThatItHasReadBesideTheGuardian` is unchanged | **Looser since [L69](../bugs/L69.md)**: it passed with the fix of [L64](../bugs/L64.md) out. **Restored**: it requires the folder's copy of each note, and both cases fail without the fix |
| Six tests of histories with no proof get two members of an earlier build (`02da624b`) | As strict. Since [S126](../bugs/S126.md) one no longer keeps the proof out. All six fail if a watermark with no proof does not count. `TestAnImportCoversEachOfTheOwnersInTheLog` and `TestAnImportCoversAHistoryThatATakeoverHasDropped` had lost the case of one such member, **which is back** |
| `importTwice` logs its watermark with no proof beforehand (`02da624b`) | As strict, but [S128](../bugs/S128.md) then added the proof, and the helper's own check failed `TestRunningMembersKeepADroppedHistory`. This reader has cut the import off at that proof, and requires that all members have it (`99cecae8`). Two cases fail if a check ends across a takeover |
| `dropSecondImport` and `TestAFullerImportIsProvedUnlessItsKeyNeedsAnEarlierBuild` want an import with no proof to fail (`4226cd5c`) | As strict. Its success was S128, and each case allows one outcome |
| `TestNoPauseIsMadeForTheEntryThatTakesTheSilentWitnessOff` was renamed, and wanted the pause (`99b1fc37`) | Undone with that commit: see [S21](../bugs/S21.md). The test, and the mark on its neighbour, are as they were |
| `TestNoOtherCommandCarriesOutAnOpenStop` and `TestTooFewHandoversExportNoHistory` want `pool resume` to fail (`a8e77829`) | As strict. They had wanted what L69 forbids. The first has one more check. Their mutants were run, and caught |
| `TestALoggedStopThatANotedTakeoverHasDroppedIsNotCarriedOut`, `TestAStopExportsNothingUnderAHistoryThatOnlyTheLogHas` and `TestAStopThatIsCarriedOutExportsNothingUnderAHistoryThatHasNoProof` go by `pool stop` (`a8e77829`) | As strict: the same states, and the same words of refusal |
| `TestAThiefOfTheHotKeyCannotKeepAnOwnerFromLeaving` wants other words (`a8e77829`) | As strict for its claim: the owner still leaves. No test reads the words "false digest" now, which `pool resume` no longer says there |
| `TestNoWitnessPreparesAStopFromBeforeAnEarlierBuildsTakeover` returns once it has failed (`a8e77829`) | As strict. Its mutant was run, and caught |
| In the histories' mending, the owner runs `pool stop` for an open stop (`a8e77829`) | Sound. `pool resume` had carried out the same stops, and now names that command. It is run only for a key that is owed and does not sign. No excuse has changed |
| The histories' fence enters each epoch, and keeps a logged history | As strict: it does what an operator does |
| `TestOnlyAnOldWatermarkThatTurnsUpLaterRaisesADoubt` is renamed, and wants a refusal for one more epoch (`f8c0fc38`) | Stricter. The old answer was [S120](../bugs/S120.md), and both sides of the new edge are asked |
| Three tests of `recovery` write their first plan knowing of the watermarks (`f8c0fc38`) | As strict. Without that they wanted [S121](../bugs/S121.md), and a new test wants the refusal there |
| `TestASecondImportKeepsItsHistory` and `TestAThiefsCopyOfAWatermarkDoesNotStandForTheOwners` have later sources (`b827f942`) | As strict. The old ones lay under what a late start now gives by itself. The second's mutant was run, and caught |
| `TestWhatOurKernelHoldsIsNotSentWhileWeWaitForAnAnswer` waits for the request's end, and its neighbour shares the rig | As strict, together with `TestWhatOurKernelHoldsIsDiscardedExactlyAtTheDeadline`. The old one read at once after a flag, which no timer can meet. The new one fails with a timer 1 ms late, or with no close of our own. All fail without `SO_LINGER` |
| The tests of S114, S118 and M105 lose their marks, their helpers are split, and `TestAFullerHistoryHoldsWhoeverHasMissedIt` and `restoreAfterASecondImport` gain a check | Stricter, with the same steps and numbers |
| `TestTakeBack` loses `onlyInMemory` and `startsUnaware` | Stricter. The step of `startsUnaware` is in every search, and `anyPlanEndsDoubt` breaks in the place of both |
| `waiting.pml`, `unfinished.pml` and `imports.pml` | As strict. No property is looser, and each new guard is a rule of a fix, with a search that breaks without it. The old weakenings of `waiting.pml` now run under `EARLIER_RULES`, which holds by itself |
| Five mutants follow changed lines | The same bugs. All were run, and caught |
| `members-in-doubt-finish-a-kept-move` takes out two rules (`e3eee9c1`) | The same bug, which rule 15 now stops too. It was run, and caught. Nothing now shows the older rule alone. By reading, that refuses more only once the guardian has ordered the move again |
| `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory` gains a marked case, and `farWitnesses` a number (`29dc5f4c`, `3c8e0057`) | As strict. The other cases have their steps, and no mark |

**What is left of [W100](../bugs/W100.md).** The argument holds for the gap between a look and a write, and for the network. Any look comes before the write, and a beacon node takes no deadline.
**It does not hold in full for a process that is stopped while packets are lost.** Its timer does not run, so the kernel sends on for as long as the stop lasts. `TCP_USER_TIMEOUT` would bound that, and is not set on these connections.
On bare sockets with a closed window and that option at 300 ms, a reader that came after 0.45 s still got all of a request, and those after 0.7, 1 and 2 s did not. Without it, all did. So that gap can be narrowed, though not closed.

## Changed with Heze and the built-in schedules

They were [read again](#the-tests-of-gloas-and-heze-read-again).

| Test | Change |
|---|---|
| `TestAMemberWhoseNodeIsUpgradedLateIsNoCheat` | It hides Gloas's epoch in `config/spec` too. Without that, the operator now learns of the fork there, and the node is not late at all |
| `TestAKnownNetworkTakesGloasFromItsNode`, now `TestAKnownNetworkTakesOnlyLaterForksFromItsNode` | The node's wrong epoch for Gloas must now be ignored. The later, unknown fork is as before |
| `TestANodeCannotChangeAKnownNetworksForks` | Its made-up last fork moves past mainnet's Gloas, and off that fork's version |
| `TestGloasAnswersFitTheOpenAPIDescription` | It holds the request for a block to the description's POST, and shares its steps with a test for Heze |

## With the rule that a missing input refuses

See [missing-inputs](../decisions/missing-inputs.md). No timing, workload or seed has changed.

| Change | Why |
|---|---|
| `TestImport`, `TestAnImportThatLosesARaceKeepsItsHistory`, `TestALateStartTakesItsLowestSourceFromJustBeforeTheCheck`, `TestAKeyWithAnOldHistoryTakesItsLowestSourceFromTheClock`, `TestAKeyWithNoHistoryTakesItsLowestSourceFromTheClock` and both tests of a thief's copy of a watermark expect a source that is one higher | An import's low watermark now covers the check's first epoch |
| The rigs of `slashing`, `recovery`, `engine`, `adversary` and `sim` have witnesses that answer, and those of the key manager name each input | Their keys had no pool, and so skipped the clearing |
| The log keeper's `court` gives its witnesses a ballot before a hearing | Its entries are signed with no vote, which now reads as a loss |

A second reader, who wrote none of these, has read them and three changes that came with [typed input](../decisions/typed-input.md).

| Change | Verdict |
|---|---|
| The seven sources | As strict. Each is still an exact value, and a higher source forbids more. In `TestAnImportThatLosesARaceKeepsItsHistory` the 20 follows only from the loser's history: without it the source is 10. The thief's copy must match the owner's watermark, which both of its tests check |
| The rigs with witnesses | As strict. Those keys were cleared with no hearing, and no assertion has changed. The tests of the clearing use a pool for which the rig of `recovery` does not answer. The key manager's rigs show an empty log where they showed none, and each missing input has a new test |
| The `court`'s ballots | As strict for the old tests, and its `forgetful` witnesses cover the case that the ballots hide. But no test restarted a witness that had caught up, and that [hid a bug](input-and-start-attack.md) |
| `TestBadAddress` no longer refuses `?a=b`, and refuses `#a=b` and a comma in the host | As strict. A query is now valid, and `TestAKeyInANodesQueryIsSentAndNeverShown` covers it |
| `TestADraftFromALogThatMayBeBehindSaysSo` asks for epoch 999,999 in place of 99,999,999 | As strict. The old epoch is refused before any draft. The test needs only one in the future, and expects the same words |
| `TestAPolicyIsOrderedOnceAndHoldsFromItsEpoch` calls `ChangeOwnPolicy` | As strict. The validator has no policy of its own before, so the order and the checks are the same |

### With the attack on input and starts

A second reader found it sound. The two properties are narrower, but only for a member that joins 2f + 1 others, who sign without it.

| Change | Why |
|---|---|
| In `model/lastvote`, verdicts can end a detection from the committee's first epoch on, as in the product. `sighting_holds` and `no_surround` now hold of a member without which the others could not sign, and no longer of one that joins a threshold | The model let no verdict end a detection, which hid a hole. A member that joins 2f + 1 signers changes no signature. The four old controls still fail, and so do two new ones |

### A faster CI, and no code for v0.1.0's programs

A second reader has read the changes to the kills, the turns, the relays' tests and the Makefile, and found them as strict: the three stages strike every turn up to the last and three beyond, and `make virtual-tests` skips just what the other two targets run.
The other rows were judged by this table alone.

| Change | Why |
|---|---|
| `TestKillsAtEveryStepOfADKG` shares its turns out over three stages for each victim | For time, and not after a failure. Each turn is still struck, in a creation and in a move, and each stage ends with the old closing checks. A stage now holds a third of the validators |
| `takeTurn` gives room to the longest waiting test, and `-parallel` no longer caps the tests at 32 | The room is the same, so up to 55 small scenarios can now run at once |
| Five mutants begin their histories at the seed that last caught them | The same bugs and promises. The search still goes on to later seeds |
| A mutant's control is the shared build with nothing planted, and runs once for each test | It was the plain build, which `make test` and `make sweeps` still run |
| `a-start-clears` has a new first seed | The same bug and check. Its old seed no longer showed it |
| `joins-before-its-payload-vote` names the new `TestAMemberWhoseNodeAnswersLateStillVotesOnThePayload` | It survived its old test, which stays, once members waited for the blobs |
| `TestExecutionAPIFollowsTheScenario` closes its host after the chain has ended | Its clean-up raced. No step or check has changed |
| `TestEachFaultShowsInEachView` gains two rows | Stricter |
| The log keeper's `court` locks `up` | The fixture raced. No step or check has changed |
| `TestPartialsOfVersion9AreReadAndWritten`, `TestPlanFramesOfVersion9AreReadAndWrittenAndKnownAsSuch` and `TestFellowsOfAReleaseWithNoClearingCountOnlyOnceWeAreCleared` are gone; `TestAnOperatorTellsItsLinksWhichFramesAreOverdue` loses its frame of version 9 | No peer of version 9 can link |
| `TestAnOperatorCannotHoldUpVotesOnAHiddenOnesDownlink` is gone | Its receiver played v0.1.0. `TestAnOperatorCannotFillAHiddenOperatorsDownlink` and `TestVotesCrossAThinDownlinkThroughoutAFlood` have real receivers |
| `TestARelayThatReturnsNoMarksOrLosesThemIsStillWrittenTo` wants a wait of one lost mark before the first echo | It wanted none, for the sake of v0.1.0's relays |
| The test of `pool sign` loses its line with `--unproved` | The flag is gone. The refusal is still checked |
| The next release of `e2e/upgrade_test.go` adds its own hooks | It had replaced those of version 9. Its edits to the frame and the store are the same |

### The chain's log: the fold

[A second reader](#the-cut-over-read-again) says how far these were checked. [The progress page](chain-log-progress.md#the-fold) lists the tests of `keys/poollog` that moved or went.

| Change | Why |
|---|---|
| `TestNoScheduleDecidesTwoEntries` and the other tests of the witnesses' vote are gone | Nobody votes. `TestNoOrderOfRecords…` in `keys/poolstate` search what a reorg or a copy can do in its place |
| `TestAnOfflineGuardianRemembersItsTakeoversAndSeesRiskedKeys` is gone | There are no takeovers, and no risked keys |
| The shell of `cmd/splitkey` has slots of 250 ms, or of 1 s where `doctor` must pass; they were 10 s | Commands now wait for finality |
| `TestNoCommandThatReachesNobodySucceeds` and `TestADraftFromALogThatMayBeBehindSaysSo` lose their execution node, and no longer their operators | The log comes from that node. The commands are the same, but the draft is now an exit's: no other is made from an old log |
| `TestAPoolsMistakesLoseNothing` and `TestAPoolIsToldWhatItsCommandsLeave` lose their lines on witnesses and takeovers | Those commands are gone |
| `lab/released` closes each old log and opens the lane before its resharing | No key moves before that. Its checks of the duties are the same |

### The chain's log: starts and restores

[A second reader](#the-cut-over-read-again) says how far these were checked. [The progress page](chain-log-progress.md#reading-the-chain) lists each test that moved or went.

| Change | Why |
|---|---|
| The marked tests of S26, and the other tests of restored members in `lab/virtual`, are now `TestRestore` | There are no witnesses. Nobody is left to tell the restored members, and the old generation may cast no vote. With the start check taken out, 12 of its 21 cases fail. In the others the vault follows the log in time |
| The marked tests of M20 are now `TestRestartsNeedNoPerson` | There are no takeovers. Two of four restart, and every duty must land from two slots later, where the old tests allowed 22 or more |
| `TestDrawnOldDisksSignBesideNobody` runs 240 slots for 100, and draws anew | A switch takes four epochs |
| `TestAPoolOfFourWithOneDeadRestartsFromCold` restarts 24 slots later | The same, for its refresh. Its limits are as they were |

### The chain's log: handovers and imports

[A second reader](#the-cut-over-read-again) says how far these were checked. All are in `lab/virtual`, unless the row says otherwise. [The progress page](chain-log-progress.md#an-operators-side-of-a-keys-life) lists the tests that went with their subjects.

| Change | Why |
|---|---|
| `openresharing`, `passedon`, `poolcrash`, the old `handover_test`, and two tests of `commands_test` are now `handover_test` | No command asks for a handover. In each test the pool dies once a block has the switch. M63's three marked tests are two unmarked ones, and restarts are tried at ten moments |
| Two of four are kept from handing over by their nodes, not by their clocks | Wrong clocks now fail the proofs of shares, so that nobody hands over |
| `TestARestartDuringAHandoverStopsNoValidator` has six cases for two | Five allow no miss from the first epoch on. The sixth is back 6 s before the epoch's end, later than any old case, and may miss one epoch. Duties during the absence are not judged |
| `laterimport`'s first test, `losthistory`, `unheardimport`, `latecertificate` and `restoredcleared` are now `secondimport_test` | A second import is a switch. S128's case is unmarked. The cases of unproved imports and of absent witnesses are gone. Where members lose the second import's shares, the owner imports again. `lostwatermark`'s two other tests gave way to `TestRestore` |
| `TestAnImportThatComesAfterItsStopStillNeedsItsCheck` has new cases | A stop needs the import's certificate first. The liar now sends it to members that are restored |
| `TestAnImportedKeySignsAgainFromItsFirstShares` lets the repeated import fail | It deals nothing, and `pool resume` brings the key back, as before. The first shares must still not sign |
| `TestAReplacementBesideADeadAndAFencedMemberStopsNothingMore` regains finality before its second replacement, and cuts the first short | **Weaker.** A switch cannot take effect without finality |
| The dawdler delays every answer | It has no log to lie about |
| The thief of the hot key can no longer stop the validators, so every duty must land. The thief of both keys waits for finality, with a delay of 5 minutes for 3 | Members finish its switch. An admission counts once it is final |
| `blankpeer`: a reorg drops the import, where a takeover dropped the admission. `twopools`: S54's members each serve one pool | No import is unproved |
| `dealtagain` is `latergeneration`, and `judged_lab` wants generations 1 and 2 | No generation is dealt twice |
| The two tests of an import's lowest source are one, by the check's epoch. The far justified epoch fails an import, and no refresh | The pool's node names no source |
| `TestWrongFields`: all lies begin 12 slots later, and the commands run beside the script | So the lies still meet the check and the handover |
| Later steps, more slots or shorter epochs, with the same limits: `backup`, `blindcheck`, `canstoppeers`, `commands`, `endedgeneration`, `example`, `firstvote`, `importedhistory`, `laterbackup`, `lateupgrade`, `leaving`, `nat`, `policy`, `setbacks`, `stalecleared`, `swollenvault` | A command returns only after finality. `verdicts` cuts the pool off at the switch's proof, where it did so at the handover |
| `e2e`: `scenarios/replace.yaml` has 40 slots for 28, and the runs of two copies 20 and 28 for 8 and 18 | Their commands wait for finality. Faults and limits are the same |
| `e2e`: `TestKillsAtEveryStepOfADKG` wants a threshold of shares for a certificate with no receipts | **Weaker there**, where it wanted a share for each receipt: members make such certificates, and the test crashed on one. A first generation still needs every share |
| `lab/histories`: reorgs and faulty execution nodes stand for takeovers and lost votes. Every seed has the start check, and nothing is excused | The seeds that once failed draw other histories now, so their tests are gone |

### The chain's log: a pool's commands

[A second reader](#the-cut-over-read-again) says how far these were checked. [The progress page](chain-log-progress.md#a-pools-commands) lists the tests that went.

| Change | Why |
|---|---|
| The tests `NoCrash…` also kill the pool at each new step that it reports, and take an image of its whole folder | A command now spends most of its steps on the chain, with no message to an operator |
| Those of a top-up, a freeing, a placement and a withdrawal address need 4 steps for 12. The last two kill only the pool | They ask the operators little or nothing |
| `NoCrashLosesOrDoublesAChangeOfPlacement` counts mandates for entries | A second run may add a void copy of a record |
| `NoCrashYieldsADeposit…` looks for pending shares 20 epochs later | A member keeps one while its switch could land |
| The mender's tests run four epochs longer where a resharing must end | A switch takes four epochs |
| Tests that cut the step `commit` of a new key cut `sign-deposit`, or kill a member while the command waits for finality | The members put their shares into service by themselves |
| `RandomHistories` cuts `prove-switch`, `sign-deposit` and `show` for `handover` and `commit` | The same |
| `OneLiarBlocksNoReplacement…` and `AKeyWhoseOnlyThreshold…` need one command for several | The earlier generation deals in the same command |
| `AStopWaitsForMembersBehindTheFence` ends with an open stop, where nothing was ordered | The rehearsal comes after the mandate. Nothing is switched or limited, as before |
| `AFundedKeyThatWasGivenUp…` has the members know the key's index | Every new key gets a certificate now, so that shows no deposit |
| `ADepositThatMayHaveBeenSent…` counts batches for fresh deposits | A deposit that was written once is never fresh again |
| `AnOlderOrLostStoreIsFetchedAgain` compares the verified cluster files without their handovers | Each member makes its own certificate, from any 2f + 1. The test failed once on a difference of the files. That this was the difference is likely, and not shown: it did not recur |
| `HostileFields` sends hostile records for entries and votes, and no frames of the log keeper | Those frames are gone. The start check's frames are not sent |
| `e2e`: `TestAPassGetsThroughAFlood` is `TestTheGuardianNeedsNoOperatorInAFlood` | There are no passes. The flood asks for readings in place of offering entries |
| `e2e`: the tests of a killed PostgreSQL count mandates on the chain, and the resharing's runs 110 slots for 30; a walk-through may take 20 minutes for 8 | The store has only final records, and each change waits for finality |

### The chain's log: the drawn histories

[A second reader](#the-cut-over-read-again) says how far these were checked.

| Change | Why |
|---|---|
| After `pool resume`, a member may lack the latest certificate if it cannot sign with an earlier generation, or if its execution node is faulty and the command names it | **Looser.** Members fetch certificates themselves, and take none that their own nodes do not back. No history is excused, and once the faults end each member must still have it |
| The staker who mends also runs `pool discard` if an operator is gone | A move to a newcomer that is gone stays open. The command now says so |
| A key counts as back only once a threshold of its members are cleared. Every history finishes its stops, and an imported key that has lost its shares must come back | Stricter |
| Nodes that show a busy fork or lie are 2f with the cheats, where any number could show a busy fork | That is the design's assumption. Any number may still lag, stand still or follow a sparse fork |
| Two new judges were mended: a replacement that concerns neither generation of a stalled switch is done, and a new key that lacks one share takes `pool refresh` | The judges were wrong. The second error now names that cure |
| `refused-limit-ignored`, `stored-limit-rises` and `logged-pending-share-dropped` name no history | **Weaker.** 40 histories did not catch each, on an earlier form of the draws. Their tests still do |

## With the clients' dialects

[A second reader](#the-tests-of-gloas-and-heze-read-again) has checked these.

| Change | Why |
|---|---|
| The audit's deadline for a payload attestation, and `attestPayload`'s | 9 s as before, if 2f + 1 healthy members' nodes had the payload. Otherwise the slot's end, since such a vote may not be cast before 9 s. `attestPayload` now also fails one that comes sooner |
| The simulation's deadline for a payload attestation | The slot's end for every vote. Looser for a vote with both claims, which the two above still hold to 9 s |
| `TestTimesChangeAtTheFork` | The window ends with the slot, and the blobs are due at 9 s |
| `TestHeadV2IsReadAndAnUnknownStatusEndsTheStream` becomes `...IsNone` | The rule has changed |
| `TestListsFollowTheForkAndTheDependentRoots` | The fork's payload committees have the Beacon API's root. Two steps more hold the later ones to the old rule |
| The blocks of `splitoffers_test.go` and `badblock_test.go` get a payload hash | They had their parent's, which the chain refuses. Faults, times and checks are the same |
| `gloas.yaml`, `split-payloads.yaml` and `take-fees.yaml` run on the five clients' dialects | `gloas-small.yaml` keeps the older three |
| Two tests of an unknown dialect name `latin`, not `teku`; three mutants follow a changed line | The same checks and bugs |

## Claims

[A second reader](#the-cut-over-read-again) says how far these were checked.

| Change | Why |
|---|---|
| `TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey`, unmarked | Its second pool wrote its lane with code of its own, which takes no claim. Now two real commands run at once, with no member in common. Exactly one committee must pass its check, the key must vote, and the loser must say why. It runs 32 slots longer |
| `TestOneKeystoreIsNotImportedIntoTwoPools` | The claim refuses, in the note's place. `--risk-slashing` ends that, in place of deleting the note |
| `TestAKeystoreInAFolderThatTakesNoNoteIsNotImportedIntoTwoPools` | No note is written. The test above sees that the folder stays as it is, and `TestTheNoteOfAnEarlierImportKeepsAKeyOutOfASecondPool` has a note in each place |
| `TestAnImportSignsFromTheEpochThatIsAsked` | The earliest epoch is three later, for the claim's finality. It now asks for just that epoch |
| `keyOnTheChain` in `lab/virtual`, and `importKey` in `e2e`, give a key that the pool has claimed before genesis | So each test of an import keeps its times and faults. With a claim to wait for, five ran out of slots, and others might have missed their moment unseen. The tests of two pools, of stops and of a pool's whole life take real claims |

## The tests of Gloas and Heze, read again

A reader who had written none of it read the difference from `943b0e31` in the tests of `eth`, `core/engine`, `lab/chain` and `lab/virtual`, in the judges, in the scenarios and in the mutants of payloads and forks.
No test was weakened to hide a failure.

| Change | Verdict |
|---|---|
| The deadline of a payload vote in the audit, in `attestPayload` and in `TestTimesChangeAtTheFork` | Looser where the specification demands it, and stricter about early votes. A vote that 2f + 1 nodes support is still due at 9 s |
| That deadline in the simulation | **Looser than it need be:** a full vote that lands after 9 s passes there. The audit and `attestPayload` catch it. Restored since, for a vote of which every member's node had the payload in time; the first 100 seeds of each range pass |
| `TestHeadV2IsReadAndAnUnknownStatusIsNone` | The rule has changed. It checks four events, where it had two |
| `TestListsFollowTheForkAndTheDependentRoots` | Stricter. The root is that of the Beacon API's `ptc.yaml` |
| `TestANodeCannotChangeAKnownNetworksForks`, `TestAKnownNetworkTakesOnlyLaterForksFromItsNode` | As strict. The unknown version and its epoch had become Gloas's. The second now shows that a node cannot move Gloas |
| The payload hashes in `splitoffers_test.go` and `badblock_test.go` | As strict |
| The tests against the Beacon API's description and the configuration | Stricter: newer files, the real method of the request for a block, and Heze |
| `TestAMemberWhoseNodeIsUpgradedLateIsNoCheat` | As strict. It must hide the fork in both places to test anything |
| Three scenarios on the clients' dialects | The same faults and loads. No client's dialect keeps a slot's first payload vote, so under Gloas it is `gloas-small.yaml` that still meets `caching` |
| Mutants `no-empty-payload-vote`, `payload-voted-absent`, `payload-asked-early` and `silent-nodes-forks-stay` | The same bugs |

That reader's own changes follow. Another has read the first two, and found them as strict.

| Change | Why |
|---|---|
| `tellOffers` takes its liar's round change from `askForLastRound` | A new test shares it. The frame is the same |
| Mutant `newest-head-is-believed` follows a changed line | The same bug, and it is still caught |
| The dialect `nimbus` lists no debts, and `prysm` calls payload votes Gloas's | Their sources do |

## The pool's commands, after the merge

| Test | Change | Why it is as strict |
|---|---|---|
| `TestThePoolSeesEachCase/slashed` | The key joins the chain before its import, and not after | An import now returns after finality, so the validator was still pending when it voted twice, and no chain slashes a pending one. The slots and the expected report are the same |
| `TestASmallChangeLeavesALargePoolsClusterFileAsItIs` | deleted | Its subject is gone: a pool of any size gets its cluster file written |
| `TestAPoolsCommandKeepsWhatItDoesNotName` | A list as people type it goes to `pool bar`, since `pool witnesses` is gone | It now checks the names in the answer too |
| `TestAThiefsAttemptsDoNotBlockANewcomer` | **Weaker, and the product with it.** After eight attempts by a thief of the hot key, the move fails until they expire or the guardian names a new hot key | A member must keep each share whose switch could still land. It has its old last check again, and is marked as [M165](../bugs/M165.md). The weaker form is `TestEachCureForAThiefsAttemptsWorks` |
| `TestAStolenHotKeyMovesNoShare…`, `TestAThiefsKeyDoesNotPassForTheImport`, `TestOtherMembersUnderAMandatesTicket…`, `TestOneTicketDoesNotBypassTheCapacity` | The thief sends records to the chain, with the best proof that it can make. It asks for no handover, since no such step exists | Members still store no limit, take no certificate and sign no exit or deposit |
| `TestARestoredMemberObeysNoReplacedGuardian` | The member's execution node is down, where its peers were cut off. A third case has that node as old as the vault | It first shows that the stolen keys work |
| `TestTheNewHotKeyDoesNotWaitBehind…` | The resharing is open, and not stopped at its limit | A stopped one needs no command any more. An open one needs every step |
| `TestTheAdviceOnAnotherPoolsPendingShare…` | The advice is now the claim's, `pool stop`. The takeover's case is gone | Following it still ends in an import to the same members |
| `TestTheLargestHonestMessagesFit` | The largest mandate for exits is sent to a member, and not held to 16 KiB | It has 25,182 bytes, and members hung up on it. That step's limit is now 48 KiB |
| `TestAMemberWithNoBeaconNode…` | It counts the waits until the proof, and not until the command's end | Members now try a handover again and again by themselves. The bound is the same |
| `TestAPoolKeepsItsChainSpec…` | Operators are added and replaced, where witnesses were | The first operators decide the genesis time now |
| `TestThePoolsStatusNamesTheCureForMembersInDoubt`, and the cause `policy_lacking` | Execution nodes are down, where there was a takeover or a cut | Each also checks that the named cure works |

A second reader compared these with `943b0e31`, but for the deleted test and the cause `policy_lacking`. Those that are not named here are as their rows say.

| Test | Verdict |
|---|---|
| `TestAStolenHotKeyMovesNoShare…` | **Looser, and restored.** Any refusal of the forged certificate passed. It now names the cause |
| `TestOneTicketDoesNotBypassTheCapacity` | **Looser, and restored.** Two of its five dealings were enough. All five are needed again |
| `TestAThiefsAttemptsDoNotBlockANewcomer` | It has its old check again, and is marked as [M165](../bugs/M165.md) |
| `TestTheAdviceOnAnotherPoolsPendingShare…` | **Looser, with the product:** the import may wait 16 epochs for a pending share to expire |
| `TestAMemberWithNoBeaconNode…` | **Narrower:** the waits of a handover are no longer counted |

## Votes on a payload

These came with [the rule for true payload votes](../decisions/true-payload-votes.md). A second reader compared the first three rows with the code before, and found each as strict. The dialect was not compared with Nimbus's source again.

| Change | Why |
|---|---|
| `TestACommitteeOnNimbusVotesALatePayloadAbsent` is unmarked, and has the dialect `nimbus` and payloads that truly come at 7 s | It edited only the answers, while the stream announced timely envelopes. It now also demands all four "absent" votes. Its old set-up is `...VotesATimelyPayloadWithLateBlobsPresent` |
| `attestPayload` no longer excuses an empty vote that no node gave, and `TestAMemberWithThePayloadNeverVotesItAbsentOnItsOwn` no longer allows one | Stricter. The same votes are owed |
| Mutants `no-empty-payload-vote` and `payload-voted-absent` follow the rule into the engine | The same bugs |
| The dialect `nimbus` calls a late payload present, and announces only envelopes that came by gossip after their block | Its source does |

## Windows of the tests with real processes

No rate, seed or slot length has changed, and no check but the one marked.

| Test | Change | Why |
|---|---|---|
| `TestAFeeRecipientChangesTwiceAndNoDutyIsLost` | 56 slots for 40 | A policy's lead is four epochs, so the last recipient got only four blocks |
| `TestReplacingRescuesACommitteeWithAByzantineAndADeadMember` | 21 slots for 15 | A switch takes three epochs more than it did. The command once had until slot 10, and has again. In 15 slots it had until slot 4, which is six seconds. A second reader found it as strict: each check is unchanged, and the switch must still have its block before slot 10 |
| the wait for a run's DKG, before its first slot | what two cores need, on any machine: 158 s for 60 with 2,100 keys | It reckoned with all cores, which some 25 other tests share at that moment |
| `TestTheAuditJudgesEveryGeneration` | 56 slots for 30 | The run ended before the fourth refresh |
| `rebalance-small.yaml`; `rebalance.yaml`, which was not run | 10 epochs for 4, and for 2 | The joiners' admission must be final, the switch takes four epochs, and the new members must then work a whole one |
| the two tests of a rolling upgrade | from link version 11 to 12 | This release has 11 |
| all that take turns | room for 16 cores, where it was 12 | More run at once, which is harsher |
| the audit of a run with a DKG | It also takes the generations that only the members' vaults have | Members finish a switch with no command. The partials of such a generation could not be judged |

A second reader compared each with its earlier form.

| Change | Verdict |
|---|---|
| The fee recipient, the four refreshes and the rebalancing | As strict. Each keeps its faults and checks, and must hold for more slots |
| The rescue | As strict. The six further slots are just the three epochs that a switch has gained. Committees with over f faulty members miss duties for that much longer, which the test does not count, as before |
| The rolling upgrade, and the room | As strict |
| The audit of a run with a DKG | **Looser, and in part restored.** Slashings and signatures are judged as before. But the audit no longer shows that the pool has each generation, which `lab/virtual` still demands unless a command has failed. `TestTheAuditJudgesEveryGeneration` now reads the pool's cluster file for that, as the tests of replacing and mending do |
| Not listed above: after a DKG, slot 0 comes later by 0.5 µs for each operator and key | Easier by 12 s for `storm`, and by 36 ms for 30 operators with 2,400 keys. It is set-up, before any fault |
| The wait for a run's DKG | **Looser, in set-up only.** On 32 cores, a DKG of 2,100 keys may now take 2.6 times as long, so a slower DKG would go unnoticed here. The wait is the same on two cores, and up to 800 keys. The checks of the run are unchanged |

## The migration in any order

These came with [the opening that names the old log's end](../decisions/migration.md). A second reader's verdicts follow the table.

| Change | Why |
|---|---|
| `model/chainlog`'s `closing.go` is `migration.go` | `withOpenMove`, `withRule`, `withWaiting` and `unchained` went with the closing mandate: the log now takes at most one hidden entry. `uncertified` became `liftsFence`. **No successor:** `withDropped`, since the model has no takeover. `migrate-past-a-handover` still plants that bug |
| `model/lastvote` | It had the excuse, which is gone. It has the same four properties for the present rule |
| `TestWhenALogMayBeClosed` is `TestWhenAPoolMayMigrate` | Upgraded witnesses are now needed, where they were refused. **Looser:** a lock, and a handover of over f members that the log lacks, were refusals and are doubts that the guardian can accept, since the earlier release can no longer mend them. Open moves and waiting mandates lapse |
| `TestALaneOpensOnlyOnceNoWitnessCanRunTheEarlierRelease` is `TestAPoolMigratesWithoutAtMostFWitnesses` | **Looser:** `--gone` also passes a witness that answers with the earlier release, or one liar could block the migration. Stricter: it passes at most f |
| `TestNothingAfterTheClosingCounts…`, `TestWhatKeepsALogOpen`, `TestTheLargestClosingFits…`, and the mutants `fold-past-the-closing` and `fold-closes-with-a-move` | Replaced by `TestTheFirstOpeningSaysWhereTheOldLogEnds`, `TestWhatAnOpeningTakes`, `TestWhatEndsWithTheOldLog`, `TestTheLargestOpeningFitsANotice` and `migrate-own-end` |
| `TestMigration` in `node/startcheck` | After the opening a vault may be one entry ahead, and not two. Before it, none |
| `TestRestoredFolderFindsTheLaneOfAMigratedPool` | It also has a folder with one entry too many. It asks for the view of a start that the opening lies in, since an earlier start now gets one |
| `TestAnAlteredFileOfTheOldLogIsRefused` | Records with no opening are now void, and no error. The case has an opening for another end |
| `lab/released` signs no closing entry | All operators upgrade first, and the status and an exit must work before the migration |
| The samples of the lane's mandate, entry, state and mandate file, of `show-exits`, and of the stored old logs' terms | Written anew. No release has them |

A model that wrote none of these read the tests' diffs in `d022a540`, and `pool/migration`'s in `722a0b10`. It did not read the samples, and ran none of these mutants.

| Change | Verdict |
|---|---|
| `model/chainlog` | **Looser than its row says.** The properties `same_terms` and `nothing_stranded` went too. `same_end` takes the place of the first among upgraded readers only. Nothing in the model follows the second, and a key with an unfinished move can now be left able only to exit. Locks, hidden entries and the order of upgrades are new |
| `model/lastvote` | The four names are the same, and two meanings are not. `no_surround` now covers every member, but only a last vote from before the check. `no_false_alarm` now ends once the committee signs. Both fit the present rule. `sighting_holds` is stricter, and each control has its property |
| `TestWhenAPoolMayMigrate` | Looser as its row says, and in one more case: a move with no certificate was a refusal, and is now finished or a doubt. Stricter: each draft must open a lane, and one silent witness refuses |
| `TestAPoolMigratesWithoutAtMostFWitnesses` | Looser as its row says, and sound: the opening still needs 2f + 1 signed ends, and the model's thief opens the lane beside a witness that has not upgraded |
| The fold's tests | As strict. Six spoiled openings, and readers with a longer and a shorter log, are new |
| `FuzzEntries`, which had no row | **It had lost a check,** that the snapshot of a migrated log opens. That is back |
| `TestMigration` | As strict before the opening. After it, one entry looser, as `strictVault` requires. It has six cases for one |
| `TestRestoredFolderFindsTheLane…` | Stricter: three folders must have no view, where one had to |
| `TestAnAlteredFileOfTheOldLogIsRefused` | Looser as its row says, and right: a stranger can put such records on a true lane |
| `lab/released` | Stricter in the status and the exit. Its operators no longer have to fetch a last entry from one of them. `node/logkeeper` still tests that |

## Walk-throughs and passes

[The deleted models](models-after-the-witnesses.md) have a file of their own.

| Change | Why |
|---|---|
| `TestPoolsWalkThrough` is three tests, and the page's slots take one second for two | One run took 695 s. Every command still runs, with the same expected lines. Only `make whole-pages` now stops and frees keys that the page has moved |
| Twice as many scripts and walk-throughs run at once | They now wait for finality for most of their time |
| `TestOnlyTheLatestPassesOfTheGuardianCount` and the mutant `log-pass-for-anybody` are deleted. `TestAPassWaitsBehindNoOtherKey` is `TestAKeyWaitsOnlyBehindItsOwnKind` | Passes are gone. The checks of the hot key and the reader key stay |

A second reader compared these with their earlier forms. The three parts cover every section of the page, and shorter slots are harsher. **CI is looser as the first row says**, and stays so, since the whole page takes seven minutes.
The test of turns is as strict: the reader key must get its turn while the hot key holds its own.

## The cut-over, read again

A model that had written none of the cut-over compared its tests with those of `2baa8237`.

### The eleven bugs

Each marked test was read, and its story told again with the same faults and the same last check. All tests below pass unmarked. A planted bug in brackets was seen to fail that test.

| Bug | The marked story | Tests now | Verdict |
|---|---|---|---|
| S21 | A resumed snapshot forgets what it has promised, and promises a rival | **New:** `TestMembersThatForgetTheirHandoverGiveNoSecondOne` [`handover-alone`], `TestMembersThatRememberADroppedImportAreNoSecondCommittee` [`first-certificate-on-the-head`], and, with the memory too, `TestAResumedSnapshotAndTwoOldImagesDoNotSignBesideTheirSuccessors` [`view-from-any-reading`] | Closed. It had no test. That snapshot's clocks run on: one that notices nothing still counts as Byzantine |
| S26 | Restored members sign after a stop, or under a second import's history, while all who know are off | `TestRestore`. "Two whole" has the stop's faults, and "all" has more than the import's | Closed, but for images with the old program. Stricter than before |
| S28 | Three operators go back whole, the fourth has missed an import, the members are away and the store is old. The key is imported again | **New:** `TestOldMachinesAndAnOldFolderLetNoSecondCommitteeIn`, with seven kinds of nodes | Closed. No test had restored the operators and named other members |
| S31 | The folder and the guardian's key are old too, and all who know are away | The same test, which restores both | Closed. It had no test |
| S54 | Two pools with no member in common import one key | `TestTwoPoolsThatCannotSeeEachOtherDoNotBothClearAKey`. **New:** the histories of two pools [`claim-not-needed`] | Closed. Stricter: one committee must sign, and no member of the other |
| S128 | A second import is cut short, and members go back to after their check | `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory` | Closed. It had kept one case of four. It now also has lost logs, and nodes that go back [`view-from-any-reading`] |
| M20 | Two restarts, two lost logs, or a lost log beside a dead member stop a committee | `TestRestartsNeedNoPerson`. **New:** `TestLostLogsStopNoCommittee` | Closed. The dead member's case was missing |
| M46 | A restart keeps the mender from replacing a dead member | **New:** `TestAMenderReplacesADeadMemberAfterAnotherHasRestarted` | Closed. It had no test |
| M56 | A thief of the hot key logs a far history, and strands a member | **New:** `TestAThiefsHistoryStrandsNoMember` [`fold-no-proof`] | Closed on the lane. It had no test. It ends at a check that begins in time, since a second import has its own |
| M63 | Two members are away over a watermark; or restart in a failed resharing's epoch; or long after a lost one | `TestTwoMembersThatAreAwayOverAnOpenWatermark…`. **New:** `TestTwoRestartsInTheEpochOfAFailedResharing…`, `TestTwoRestartsLongAfterASwitchWasLost…` | Closed. Two of three were missing |
| M88 | One operator is late once, and a liar then stops all changes | **New:** `TestAMemberThatWasLateOnceStopsNoChangeBesideALiar` | Closed. It had no test |

One harder form of S128 was tried, and does sign: the second import dies at its switch, and three members then start with nodes that stand still before that block. They vote under the new history.
That import was never done, and the design promises a history only from its certificate on. [S128](../bugs/S128.md) names the two tests that now hold that limit.

### The tests that had become looser

| Test | Verdict |
|---|---|
| `TestAnOlderOrLostStoreIsFetchedAgain` | Equal bytes were the wrong check, since each member makes its own certificate. The file's handovers must now be exactly some member's, and all else equal |
| The replacement beside a fence | Its first command is no longer cut short, and no member may store a limit while there is no finality. **The second replacement still needs finality.** The product has lost that, by design |
| `TestKillsAtEveryStepOfADKG` | Once the move is done, every member must hold its share of generation 1. A generation is dealt once, so that covers every receipt |
| The crash sweeps of four short commands | The 12 was a floor on the steps that a sweep must find, and each sweep still runs until the command has no more. But no step lay at a transaction. The pool now also dies before and after the node takes each |
| `TestARestartDuringAHandoverStopsNoValidator` | The old late case was back 11 s before the epoch's end, as the fifth is now. So the sixth is an addition. The audit had been told to allow misses, and judges the first five again |
| The histories after `pool resume` | **The excuse hid a fault, now mended:** the command gave no certificate to a member that had lost its new share. No member is excused for being unable to sign. One whose execution node is faulty still is, if the command names it: it must take no certificate that its node does not back |
| The histories' bound on busy forks | Right. `TestAssumptions` of the model slashes with one more, and the released histories had no execution nodes |

### Other gaps that were filled

| Was missing | Now |
|---|---|
| A slow log holds up no other pool | `TestALogThatIsSlowToLoadHoldsUpNoOtherPool`, `TestAPoolsRecordsAndViewsWaitForNoOtherPoolsFold` |
| A second run must fail with two new shares of four | back in `TestASwitchWhoseNewSharesAreLostErasesNoOldOne` |
| The log comes back after restored members have waited out a check | the second import of `TestRestore` ends so |
| Tests for a watermark's source, for a handover to silent successors, and for the charge on garbage | one each. Planted bugs had survived, but for a stored sample's notice of the last |

### The old coordinator's `mend`, `leaving` and `moves`

The cases that are not listed have kept their names in `pool/coordinator`.

| Before | Now |
|---|---|
| `NoMemberAccusesInAnOutage…`, `AMemberAccusesOnlyForTimeThatItHasWatched`, `AMemberAccusesOnlyWhereItCouldDeal` | **Ported** to `node/keymanager`. The clock steps six minutes for a day: after a day the member refuses for another reason |
| `ABadPartialBesideAResharing…` | "Just after" was there. "Just before" is **ported** |
| `AThiefALiarAndABrokenLink…` | `ALiarAndABrokenLink…`, and the thief's part in `AMendingTakesAThresholdOfTrueAccusations` |
| `AMenderFinishesWhatItHasHandedOver`, `AMendingThatALiarHoldsUp…` | **Ported** as `AMendingThatALiarHoldsUpEndsWithNoRuleAndNoMender` |
| `ADroppedMendingIsAppendedAgain` | **Ported** as `AMendingThatAReorgDropsIsSentAgain` |
| `AStopNeedsTheWholeKeyAndIsForGood` | `Stop`, `AStopIsForGood`, `AProofCoversAllOfItsSwitch` |
| `TooFewHandoversExportNoHistory` | `AnUnfinishedStopGivesNoHistory` |
| `AStopDoesNotClearAKeyThatIsLiveElsewhere` | `AStopEndsTheSharesAndNoCheck` |
| `AThiefOfTheHotKeyCannotKeepAnOwnerFromLeaving`, `AnImportIsDealtAgainIfOnlyAnEarlierDealing…` | **Ported** |
| `NoOldShareIsErasedOnAProofThatAFaultHasOutdated` | `NoOldShareIsErasedOnAFirstAnswerAlone` |

### How far the rest was checked

- The changed files of `lab/virtual`, `lab/released` and `e2e` were compared line by line, but for the end of `wrongfields`. Their later moments and longer runs come from finality, and no other limit had moved.
- The deleted tests of takeovers and witnesses were judged by their names and comments. So were the rewritten tests of `keys/poolstate` and `node/keymanager`. The rows on the fold, on a pool's commands and on claims were judged by their tables.
- Another reader has since compared eleven tests of those three tables with `943b0e31`: the two of a lost execution node, the two of two pools, the crashes of a placement and of a deposit, and the four rows from `OneLiarBlocks…` on.
  They are as their rows say, but `AKeyWhoseOnlyThreshold…` had lost two steps. Its members lose their limits again. They are still not cut off from their peers, since the chain now tells them the same.
- Not ported: the view of "a handover with no certificate" in the doctor and the metrics, of which only the status is still tested; and that a member with a full log says so when it refuses a handover.
- Two rows of "The migration in any order" stay weaker. This reader has not seen their code.

### Changed by this reader

A second reader's verdicts follow the table.

| Change | Why |
|---|---|
| Two of each ten histories are of two new kinds, in the place of one of three with old disks and one of two plain ones | To reach the edge of the assumptions, and a contest for a claim |
| The histories' staker imports a key again after `pool discard`, and where a second import has lost its shares | Seeds 2,200,794, 2,201,200 and 2,301,204 failed since it did not run what the errors told it to. Each passes once it does |
| A member whose node has lied may hold a first certificate that the chain lacks, if such members are too few to sign | Forks now have records, and a first generation takes only the member's own reading |

Another model read these in `2807856b`, `e20a4745` and `41d967f7`.

| Change | Verdict |
|---|---|
| Two new kinds | No kind is lost. A sweep has a third fewer histories with old disks, and half as many plain ones |
| The staker imports again | As strict. The imports come after the faults, the errors name them, and the last checks are the same |
| A first certificate on a lying node's word | Looser, and right. It covers only generation 0 and a member that was lied to. The sharing counts again once one other member has it, or once its holders and the cheats make a threshold |
| `isLive`, which had no row | A cheat's share now never counts until the faults end, where it counted whenever that operator was not cheating. Not judged further |

### The judge of `pool resume`, after seed 3,102,424

| Change | Why |
|---|---|
| **Looser:** a member that the command names may also lack the certificate if its clock is slow and its own final log does not back that certificate | It takes no block from its future, since one would give views of starts that have yet to come. So it is as blind as one with a faulty node, which was excused already |
| **Stricter:** a run that succeeds may leave at most f members of a key behind | Any number was excused before. That bound is what keeps the earlier generation from signing |

A second reader compared `9f0910fd` with the judge before it, and found both rows true. The new excuse needs all of a slow clock, a log that does not back the certificate, and the command's naming of that member.
It does not ask how slow the clock is, so it would also pass such a member that lags for another reason.

## The runs on a real chain

[interop.md](interop.md#with-the-pools-log-on-the-chain) has the runs.

| Test | Change | Why |
|---|---|---|
| `devnet interop --life`, "old disks" | **Narrower, after it failed its first run.** Restored former members may sign no attestation and no proposal, where the first draft allowed no duty at all. Each must now have had such duties, and the chain may still have no vote | Sync messages and aggregates cannot slash, and the start check does not hold them back |
| `devnet interop`, "EIP-3076" | It imports no key of Prysm's client any more. Its comparisons of histories are the same | That import now needs finality, and the stopped client has over half of the stake. `--life` imports four keys with that client's history |

A second reader compared the judges of `lab/interop` with those of `943b0e31`.

| Change | Verdict |
|---|---|
| "old disks" | Right: the design holds back only what can slash. A member that signs a share and finds no quorum counts as having missed, so the check would pass two such members of four. In the run, all 16 of the lines that the four logged said `fenced` |
| "EIP-3076" | The comparisons are as strict. **Narrower:** a history of Prysm's now reaches only committees of four, in `--life` and `--leave`, and no longer one of seven |
| Not listed above: "dialects" leaves out the streams that operators opened on the simulated ledger | As strict. Those belong to one further start of each operator, and the limit is the same |
| Not listed above: `--leave`, which nobody had edited | **Weakened, and restored.** Its new client started when `pool stop` ended, which is now after the pool's last epoch. So the two never ran side by side. It starts once the history exists, and its log shows the votes that this history refused |

## An opening after other records

These follow the fix of [S170](../bugs/S170.md). A second reader found the last two stricter. The first is looser with the product: a plain opening no longer passes a stranger's record, which is [M160](../bugs/M160.md).

| Test | Change |
|---|---|
| `TestAPoolMigratesAfterAStrangersRecord` | Its opening carries the guardian's word |
| `TestWhatAnOpeningTakes` | After a void record, a plain opening must now be void, and one with that word must count |
| `TestTheLargestOpeningFitsANotice` | Its opening carries the word too, and so is larger |

## Large blocks on warm links

These follow [the new way of sending large blocks](../decisions/large-blocks.md). No assertion or limit has changed.
A second reader compared them with their earlier forms, and found them as strict: lost padding is one fault more. They do not judge the same faults on warm links.
`TestMixedBlocksBesideADeadMemberLandOnFarLinks` has lost its mark too, and gained a case.

| Test | Change | Why |
|---|---|---|
| `TestALargeBlockWaitsForASlowBulkUntilTheLastCallAndNoLonger`, `TestARoundThatIsLostToItsBlocksSizeCountsAsNoFaultyLeaders`, `TestBesideADeadMemberNobodyWaitsInARoundThatAnotherHasLeft` | All padding is lost | Each needs a bulk that misses its turn. On warm links an earlier leader's block landed, at 1.95 to 2.63 s |
| `TestALeaderIsNotBlamedForABlockThatItHadToProposeAgain` | All padding is lost | It needs a go-ahead that is heeded, and members whose own bulks get through heed none |
| `TestALargeBlockLandsOnFarLinksAfterAFalseLoneBid`, `TestMixedBlocksBesideADeadMemberLandOnFarLinks` | No longer marked | They pass. `TestMixedBlocksBesideTwoDeadMembersLandOnFarLinks` has the mark now |
| `TestALiarThatFollowsALateLeaderCannotWaitForTheLastCall`, `TestEvenAfterTheLastCallOnlyTheLeadersGoAheadCounts` | Each also runs with all padding lost | On warm links their mutants survived, since nobody heeded any go-ahead |
| `TestALiarThatTellsTwoOffersCannotLoseAGloasBlock` | Its lies also run with all padding lost | On warm links its mutant survived |
| The mutant `envelope-is-not-waited-for` | It drops the need for a go-ahead, where it moved the last call | Members whose own bulks get through heed none, whenever the last call is |
| `TestFramesChangeOnlyWithTheVersion` | A new hash for version 11 | That version is unreleased, and has two more frames |

Another reader compared `6d4cad24` and `5c8b5c65`. Their three tests are stricter: each keeps its warm run and its limits.
**The mutant `envelope-is-not-waited-for` is now a cruder bug,** so it no longer shows that its test would notice a last call that comes too early.

## Marks

These follow [two-steps](../decisions/two-steps.md).

| Test | Change |
|---|---|
| `TestUnknownTypeOrMisplacedPartIsMalformed` | Its unknown type is 7, since 6 is now SECOND |
| `TestAgreementValidityAndTerminationWithByzantineMembers` | Its liars also mark their first votes, and send SECONDs |
| Every scenario with a liar that votes | The liar marks an attestation's first vote towards all, half or none of the honest members |
| The simulation | Seeds that end in 8 and have an untimely network turn `two_steps` on, for all operators or most. Their faults are drawn as before |
| `TestARollingUpgradeMissesNoEligibleDuty` | Its next release no longer adds an import that the file now has |

A second reader compared these in `2934f823` and `306df7d0`, and ran none. No assertion or limit is looser.

| Test | Verdict |
|---|---|
| The unknown type | As strict. It is still the first type after the last |
| Agreement beside Byzantine members | Stricter: a value with over f honest marks now counts as decidable too. The earlier lies remain |
| Scenarios with a liar | As strict. With the setting off, a marked vote counts as a plain one, and the other new lies wait for an honest mark. So the earlier attacks are the same |
| The simulation | The judges are the same. **Narrower:** up to a tenth of the seeds no longer run the default. Timely seeds, which must land their duties, never have the setting on, so they say nothing of its misses ([M190](../bugs/M190.md)) |
| The rolling upgrade | As strict. Only an import went |

## The count of votes in `lab/released`

| Test | Change | Why |
|---|---|---|
| `expectEveryKeyToSign` | Its five epochs begin at the last epoch's edge before they used to. So a start or a handover has up to an epoch less time | It failed with 6 of 5 votes for one validator, and 4 for another. Its window had begun in mid-epoch, and duties are shuffled |

A second reader compared `805c77e8`: **stricter.** The wait was four epochs, and is now between three and four. It still demands exactly five votes and every block.
The test was wrong: five epochs from mid-epoch touch six, and so hold four to six of a validator's duties.

## A registration's timestamp in the simulation

| Test | Change | Why |
|---|---|---|
| The simulation's check `disagreement` | It compares a registration's timestamp within one generation, and all other fields across generations | Seed 2000000088 failed. After a refresh, one restored member was still in the earlier generation of the same committee. A registration takes no consensus, and its timestamp is at least its generation's watermark, by design. Partials of two generations never combine |

A second reader compared `62e8dcc5` with the judge before `0ce39954`: **looser in that one field, and right.** The engine does raise a policy's first epoch to the generation's watermark, and the timestamp follows it.
`0ce39954` alone had also stopped comparing the fee recipient and the gas limit across generations, and `62e8dcc5` restores that. Every other duty is judged as before.

## The lineage in an opening

These follow the second fix of [S170](../bugs/S170.md), which removes the guardian's word.

**A second reader, a model that did not write them, found none that hides a fault.** It read the changes and ran the six named tests, but did not read the samples. The former guardian's test is stricter, since it shows that the record would open an empty lane.
`TestALaneGoesOnFromTheOldLog` no longer looks at `Unexplained`, which M160's test covers for a stranger's record. `TestTheLargestOpeningFitsANotice` has an empty lineage, so its opening is no longer the largest.
The table leaves out that `oldlog.Pool.Opening` and the coordinator's `cutShort` now add the lineage, which changes no assertion.

| Test | Change |
|---|---|
| `TestAFormerGuardiansWordDoesNotMigrateAPoolASecondTime` | Unmarked. With no flag left, the former guardian puts its opening straight on the chain |
| `TestAStrangersRecordCostsAnUnmigratedPoolNoView` | Unmarked, and otherwise the same |
| `TestAPoolMigratesAfterAStrangersRecord`, `TestTheLargestOpeningFitsANotice` | They give no word |
| `TestWhatAnOpeningTakes` | A plain opening counts after four of the six void ones, and none counts after the other two |
| `TestALaneGoesOnFromTheOldLog` | Void records that are no openings leave the lane unopened, and no longer unexplained |
| The samples that hold an opening | Written again, since field 7 has changed. No release has those formats |

## After the fourth attack

A model that wrote none of these changes has read them.

| Change | Verdict |
|---|---|
| `TestTheMigrationFinishesAHalfHandedOverChange` gives the migration the key as owned | As strict. Its waits and checks are the same, and `TestAMigrationErasesNoSharesWithoutTheKeystore` has the case without. The move gets the key too, needlessly: `TestOnlyAMoveWithNoCertificateBecomesASwitch` shows that it needs none |
| The mutant `migrate-lifts-a-fence` is in `poolstate/opening.go` | The same bug, a switch with record 1, in the code's new place. It was run, and is caught |
| `expectEveryKeyToSign` counts from an epoch's edge | Right, and stricter. It still wants exactly five votes and every block, and allows less time before them |
| The judge of `pool resume` excuses a member with a slow clock | Looser, and right. The command must name the member, its own final log must lack the switch, and at most f may be behind. `checkMembersAgree` still wants the import there once that log backs it. It does not ask whether the clock is slow enough to explain the lag |

These mend [L177](../bugs/L177.md). A second reader found them **as strict**: every file but the empty mark still comes from the image of the kill, so nothing that the dying command wrote later survives.
The sweep had also been a restore at every step, by accident, and no longer is.

| Test | Change | Why |
|---|---|---|
| The coordinator's `killedAt`, and the pool's kill in `crash_test.go` | The folder is renamed away at the kill. It comes back with the same image as before, around its own empty `dealt-here.mark`. No check, step or seed has changed | A kill keeps that file's inode, and a restore does not. The tests of restores still put a copy back |
| `TestAFolderRestoredToItsOwnPathWritesNoFreshDeposit` | No longer marked | It passes |

## The doctor just after a start

A second reader found this **as strict**. The awaited line says only that the operator has placed itself in time, the wait has a limit, and each check after it is unchanged.

| Test | Change | Why |
|---|---|---|
| `TestEveryCommandReachesAHostedNode`, `TestEverybodyIsToldThatANodeRefusesLiveness` | They wait until the operator has read its node's time, and then make the same checks | The first failed under load: it ran the doctor about a second after the start, which rightly said that the time was unread |

## Changes that had no row

A model that wrote none of these changes has read them. It ran only the first.

| Change | Verdict |
|---|---|
| `scenarios/replace.yaml` has 40 slots for 28 | **Looser, and restored.** The test took its limits from the run's end. So the switch had until slot 36 for 24, and the returned operator 17 slots to erase its shares for 5. Both limits now count from that operator's return, and are the earlier ones in all three scenarios. The switches came in slots 12 and 14. Only the new validators have more time |
| The two tests of copies have 20 slots for 8, and 28 for 18 | No check has changed, and neither test has a limit of time. A validator may still miss one attestation, now out of more |
| `TestAKeyWhoseOnlyThreshold…` clears two members' limits | Stricter: one fault more, and the same checks |
| The test of policies and refreshes reads the pool's own file | Stricter: one check more |
| `TestAStolenHotKey…` wants one reason for a refusal | Stricter: any reason passed before |
| `TestOneTicketDoesNotBypassTheCapacity` | Stricter: all five dealings must succeed |
| `TestKillsAtEveryStepOfADKG`, the replacement beside a fence, and `TestARestartDuringAHandover…`, in `5a8e0235` | Stricter, as "The tests that had become looser" says |
| `TestANodeWithNoReceiptsCannotEmptyTheAccount` is split in two | Stricter. With the old fault it now wants exactly one copy, where it allowed four. The old assertion stands unchanged under a harsher fault, with empty blocks too |

## Halted keys

The opening and the logged validator each have one more required field. No release has written either, so their samples were written anew, with `first-lane.cbor` and `first-lane.state`. `first-lane.outcomes` is unchanged.
`TestAnAcceptedKeysFormerMembersSignNothingAfterTheirHandover` lost its mark, and gained three checks.
A second reader compared `43b5092e`, but for the samples: **stricter.** No check or wait has changed, and `TestWhenAPoolMayMigrate` and the model each have one more.

## Proven marks

These follow [two-steps](../decisions/two-steps.md) and [M200](../bugs/M200.md). A second reader's verdicts are [below](#a-second-reading-of-marks-the-keeper-the-ceremony-and-the-rest).

| Test | Change | Why |
|---|---|---|
| `TestAVoteTowardsTheLeaderAloneDoesNotCostARound` | Runs twice. With the liar's sighting taken off, it wants what it wanted: the older head in round 2. With it, the slot's block in round 1 | A signed vote towards one member can be passed on |
| `TestAHeadThatOnlyALiarNamesIsNeverSigned` | The liar takes its sightings off the votes that it forges. The checks are the same | They were of the true head, so it was caught before it could lead |
| `TestALoneMarkedBlockThatNeverSpreadsCostsNoDuty` (marked), `TestALoneMarkedBlockLandsOnceItSpreads`, `TestALastingLagCostsNoDutyAfterItsFirstSlot` | Replaced by `TestALoneBlockBesideAMemberThatHasJustDiedCostsNoDuty`, with the same slots, members and lags, and `TestAMarkedBlockThatNoOtherHonestNodeEverHasLands`. The first no longer wants the lone block for the head | Nobody marks a lone block, so the older head lands, as it did by default |
| `TestNobodyMarksWhereALoneBlockIsLikely`, `TestMarksReturnOnceTheNodesHaveKeptUp` | The first holds the new rule under a new name; the second is deleted | The policy on lagging nodes is gone |
| `qbft`'s `marks_test.go` | Rewritten for marks with proofs. The random play adds two blocks, hearsay and waivers | |
| `lab/virtual`'s two tests of `two_steps` | No setting to compare: the first bounds the p99 on two continents, and the second adds a run in which two honest nodes lag | |
| The simulation | Every seed uses marks. A mark is lost as often as a COMMIT | |
| The adversary | It sights its first votes, marks whatever the gang can prove, and waives falsely | A mark with no proof is now refused |
| `TestBlindReceiptsDeposeNoHonestLeaderAtTheLastCall` | No longer marked. `TestBlindReceiptsHideNoShortfall` has the mark | It passes |
| `TestMixedBlocksBesideTwoDeadMembersLandOnFarLinks` | No longer marked. `...LandWithRoundTripsOf400ms` has the mark of M95 | It passes |
| The mutant `second-start-forgets-the-block` | Caught by `TestASecondStartDoesNotForgetABlockFromTheFuture`, and no longer by a seed | Seed 3000004201 runs otherwise with marks, and no longer shows it |

## The keeper

`splitkey run` became two processes. No check, limit or seed has changed.

| Test | Change | Why |
|---|---|---|
| `TestStatusPage` | kills the process in `keeper-pid`, for that in `pid` | It wants the operator dead, and a keeper replaces its worker |
| `commands-that-reach-nobody.sh` | pauses the workers as well as the processes that it started | Those are now the keepers, and the operators would have gone on answering |
| `TestAnOperatorStaysSmallAndSignsThroughAFloodOfLines`, `ceremony.sh` | read the files and the memory of the worker | The process that they start is now the keeper, which has no line and no share |
| `model/startcheck`, `model/xmss` | a start may be proven | That allows more. Every earlier control still fails |

## The ceremony

No fault test has changed. These guards gained entries:

| Test | Change |
|---|---|
| `TestNoStructInAnEntryGainsAField` | its list has the order's field 100. An entry that sets it is as unreadable as before: see `TestAnEntryWithACeremonyIsUnreadable` |
| `TestOnlyTheHotKeyMayAskForAStepThatSignsOrStores` | four more steps answer a reader. `TestACeremonyTakesTheGuardiansMandateAndItsOwnMembers` has whom `join-ceremony` and `fetch-table` refuse |
| `TestEveryConcernHasAFault` | `ceremony_stalled` takes an hour, and so has a test of its own |

## A second reading of marks, the keeper, the ceremony and the rest

A model that wrote none of them read each change to an existing test, script, scenario, mutant, model, and to the checks of the audit and the simulation,
from `3fc78cb5` to `592dd158`. It ran the tests that it restored. No scenario file of `3fc78cb5` changed.

| Change | Verdict |
|---|---|
| `TestFarCommitteesLandLargeBlocksBesideFaultyMembers`, which had no row | **Deleted with no reason given, in `7c15e2e6`, and restored** unchanged. It passes |
| `TestAMemberThatRestartsAfterItsMarkSaysNoMoreInThatSlot`, which had no row | **Looser, and restored.** Nobody marks a lone block now, so the member restarted without ever having marked. It now gets a second sighting, and the test checks that it has marked and that nothing has landed |
| `TestALoneBlockBesideAMemberThatHasJustDiedCostsNoDuty` | **Looser, and mended.** It took any head. It now wants the previous slot's. The old demand, the lone block itself, held only with the setting on, and the new rule does not meet it |
| `TestALastingLagCostsNoDutyAfterItsFirstSlot` | **Looser, and restored** as `TestALastingLagBesideADeadMemberCostsNoDuty`. Its replacement ran one slot, for two epochs |
| `TestMarksLandEveryDutyBesideALiar` | **Looser, and restored** as `TestMarksLandEveryDutyBesideALiarAndAMemberThatNeverMarks`. The run in which one honest member does not mark went with the setting, but a liar can still bring that about, by showing one member the earlier version |
| `TestTheBlockIsNamedIfFPlusOne…` and `TestALeaderDoesNotLoseItsRoundByWaiting…`, whose text had not changed | **Looser, and restored.** Sightings spared the leader its wait, so the mutant of each survived. Both now run with and without sightings |
| The simulation | **Looser, and restored.** No seed had a member that does not mark. One seed in ten now has some such members, or only such, and timely seeds are no longer exempt |
| `qbft`'s `marks_test.go` | **One check was lost, and is restored:** a mark in a first round with a leader is refused. The rest is as strict. The random play discounts marks only once every honest member has waived, and still holds each decision to the one value |
| `TestAVoteTowardsTheLeaderAlone…`, `TestAHeadThatOnlyALiarNames…`, the two tests of blind receipts, the adversary, `model/marks` | As strict or stricter. The model now lands without the late block |
| `TestMembersMarkOnlyABlock…`, `TestMarksReturnOnce…`, the mutant `marks-late-block-ignored` | Their subjects are gone. Each row that remains must still land, and `marks-proof-ignored` has the mutant's place |
| `TestAnAttestationTakesTwoFarHopsBesideADeadMember` | As strict: a third far hop would break its bound, which is on the p99 and no longer on the median |
| The mutant `second-start-forgets-the-block` | It is still caught, but by a weaker witness: no seed shows that it ends in a slashing |
| The other twelve changed mutants | The same bugs in moved code |
| The keeper's four rows | As strict. Had the two tests of memory stayed with the keeper's process, they would have checked nothing |
| The ceremony's three rows | As strict, but incomplete. Seven steps more answer a reader, not four: also `glance`, `check-seat` and `fetch-seat`. Three concerns of Izar are exempt too, and each names the test that has it |
| `TestNoStructInAnEntryGainsAField` | It failed for the record's field 103, which is now listed. The fold never judges that field, as the test demands |
| `TestMixedBlocksBesideTwoDeadMembersLandOnFarLinks` | Stricter: it must pass, and a harder case has the mark |
| The budgets of an idle slot and of a duty | Stricter: six limits fell |
| `TestMutePeersDoNotUseUpTheDials`, `TestSlowHandshakesDoNotWiden…`, `TestFullLineMovesOnAsItDrains` | The same: 128 mute peers as before, and the same checks |
| `TestARestartVerifiesOnlyTheProofs…` | Stricter: another operator must not take the verdicts |
| The audit | The same before Izar. Each new excuse holds only under Izar, or in the slot before it |
| The samples that were written anew | No release has any of them |

The other changes only follow new names, or add cases.

## Paced dials, and one alarm for the lab's delays

No assertion, limit or seed has changed. A second reader found these **as strict**: no frame leaves sooner than it did, and the windows are the same.

| Test | Change |
|---|---|
| The lab's delays, in `lab/faults/line.go` | One goroutine delivers for all peers, where each had its own. Delays, jitter, order and windows are the same, and lines with frames due take turns. A busy engine now also holds up the delayed frames for other parts |
| `TestFullLineMovesOnAsItDrains` | It makes its line by the new constructor, with the system's alarm |
| `TestMutePeersDoNotUseUpTheDials` | Its 128 mute peers are named by another constant |
| `TestSlowHandshakesDoNotWidenTheSearchForRelays` | Its set-up has moved into a function that a new test shares |
| The platforms of the engine's, the driver's and the adversary's tests, and of `lab/sim` | Each has the new `Soon`, which runs at once, so their order of events is the same |

## The attack on leanXMSS

A second reader found these **stricter**. The liar has one lie more. The test still compares the whole holding, and has two checks more.

| Test | Change | Why |
|---|---|---|
| The liar in `lab/cheat` | It passes a ceremony's streams on, and spoils each table that it sends | It crashed on those streams |
| `TestANewcomerTakesNothingFalse` | In the row of a silent member while duties wait, the keys must be marked as unconfirmed. Each refusal must also leave nothing to sign with | A newcomer now keeps its mask keys beside a refusal, and asks again for a key that rests on one word |

## The paged vault

A second reader found these **as strict**.

| Test | Change | Why |
|---|---|---|
| The mutant `erases-on-a-reading` | The same bug, planted a few lines earlier. It was run, and is caught | Its old line now runs only when a policy changes |
| `lab/memdisk` | It also has writes in place. Its appends and their random draws are the same | The vault changes in place |

## Large pools

A second reader found these **as strict**, and the first stricter. CI has since caught each of the mutants.

| Change | Why |
|---|---|
| `logkeeper`'s test of stored verdicts | A verdict is now a signature. The test also wants another operator to take none |
| `TestOnlyTheHotKeyMayAsk…` lists `glance` among the steps that only read | The step is new |
| The coordinator's tests of imports, limits, handovers and rival commands use `In(state)` | It takes the place of the summary's lists of members |
| The samples of the pool state, the stored record and `first-lane.state` were written anew | No release has written those formats |
| The mutants of the allowance, of a new hot key's switches, of the log's history and of a published certificate | Their lines have moved or changed. They compile; not all were run again |

## Three tests that were wrong

A second reader found the first and the last **as strict**. The script has the same checks, and 80 s more for its commands.

| Test | Change | Why |
|---|---|---|
| `TestThePoolSeesEachCase/an_old_version` | Its stand-in for an old release is on every connection of the pool, and not only on those dialled after the roster was read. No check has changed | The watcher now goes on with the roster's connections, so the fault never happened, and the test failed |
| `requests-and-izar.sh` | The fork comes after 100 epochs, for 60, and the wait for it is longer by as much. No check has changed | The commands before the fork raced it, and lost on a busy machine. The script has no fault, and asserts nothing about speed |
| `newPair` in `contracts/twin` | The twin begins a minute ago, and not in 1970. No check has changed | It walked 1.8 billion empty slots in its first request, which timed out on a busy machine |

## The crossing to Izar

These follow [izar-runs](izar-runs.md). A second reader found the last two **as strict**.
The first is **looser**: its workload was lightened after it failed. Its first form stays as an expected failure, so CI holds nothing there until the bug is mended.

| Test | Change | Why |
|---|---|---|
| `scenarios/faults/all-duties-across-izar.yaml` | Has `proposal_share: 0.5`. Its first form, with 1, runs unchanged in virtual time as a marked test | That form fails: [M250](../bugs/M250.md) |
| `scenarios/izar-short.yaml` | Reshaped before its first commit, with 4 keys for 8. The first form passed too | More time for the ceremonies, and more eligible proposals |
| Every scenario with round trips and no real packets | Each piece of a call between operators is delayed, where only the first read after a write was | A ceremony got one piece for each one-way trip |

## The attack on the keeper

No check, limit or seed has changed. A second reader found this **as strict**: each old test reaches the state that it had, and a new one has the time before it.

| Test | Change | Why |
|---|---|---|
| the rig of `internal/node/keeper/stamps_test.go` | its `Place` also says that a committee has agreed on a vote, and its clocks can be slewed | The TPM takes no stamp before that vote. `TestTheTPMTakesNoDoubtEpochThatOnlyOurClocksHaveGiven` has the time between |

## The twelfth check

`TestAgreementHoldsWhicheverMembersMark` now also draws, in its mixed committees, members that commit with no SECOND ([M320](../bugs/M320.md)). It asserts what it did. A second reader found it **stricter**, and the fix safe: a COMMIT still needs a quorum of PREPAREs, which no held marker joins.

## The short manual

| Test | Change | Why |
|---|---|---|
| The walk-throughs of an operator, a pool, a shared store and a migration | Their steps moved from `docs/` to `e2e/testdata/walkthroughs/`, with every command and expected line, four of which have the new words for auto-replace. `TestThePagesShowOnlyStepsOfAWalkThrough` holds the pages' excerpts to them | The pages show only the commands that a user types |
| `TestOperatorsWalkThrough` | One more step: before Alice leaves, her folder is deleted and restored by `splitkey restore` | The page shows that command |
| `TestSetupWalkThrough` | It runs `docs/getting-started.md`: the same steps under other names, with the pool's password from the environment | The other pages' examples use those names |
| `TestTheCatalogueIsInTheDocuments`, `TestTheDocumentListsEveryCause`, and the documents' halves of `TestEachConcernHasARowHere` and `TestEveryKeyOfTheFileIsASetting` | Replaced by the `TestReference…` tests, which compare whole generated pages | The tables are now made from the code |
| `TestTheReadmeListsExactlyTheMarkedBugs` | It is `TestTheLimitsListExactlyTheMarkedBugs`, and reads `docs/limits.md` | The known issues have moved there |
| `TestAnInitThatWasKilledCanBeFinished` | After the loss of `record.json`, the same `init` must now succeed and write the same record. The old refusal is still checked, with another capacity | A command must be safe to repeat |
| `TestInitRefusesWhatWouldBeRegretted` | The same `pool init` must now succeed. Another delay, guardian or password must fail | Likewise |

## A second reading of scenarios, and of three tests that were wrong

| Test | Verdict against `943b0e31` |
|---|---|
| `bench/witnesses-away.yaml` | As strict. Only its comment has changed |
| `gloas.yaml`, `take-fees.yaml` | **Looser, and restored.** No client's dialect keeps a first payload vote, or answers 410 to fee recipients. Their tests now run on the lab's three dialects too, and pass |
| `split-payloads.yaml` | The same loss, but no test runs it. By hand, it landed 920 of 920 payload votes on either set of dialects |
| `rebalance.yaml` | **Looser, and restored.** 99.9% of five times the slots allowed five times the misses. The judge again allows 0.1% of two epochs' duties |
| `rebalance-small.yaml` | As strict in misses: none is allowed. Its moves have more time, which waiting for finality takes |
| `replace.yaml` | As strict, since its limits count from the operator's return |
| `an_old_version` | As strict: the same fault and the same checks |
| The contracts' twin; `requests-and-izar.sh` | Both are newer than that release, and no check has changed. The script's wait has grown by just the fork's delay |
| `TestAgreementHoldsWhicheverMembersMark` | Newer too. Its last change only adds a kind of member |

These changes have had no second reader:

| Test | Change |
|---|---|
| `make old-disks` | `izar-short.yaml` gets dealt keys. It had failed, since only `devnet run` holds its ceremonies |
| `bench/restarts.sh` | The worker form leaves alone the kills that cannot spare a keeper. `TPM_SHARE` is for scenarios with moves |
| The samples of the paged vault, and of `show-izar-key` | Written anew. No release has those formats |
| `takeover_test.go` in `lab/released` | Two stretches became shared helpers. No check has changed |

## The renames, the accounts and the delegated key

A second reader compared each test function, mutant, scenario and walk-through from `83368aaf` to `749baedd`. The two commits of renames were checked by script:
no number or operator changed in them, and each string of a test was sought in the old and the new messages. All are **as strict**, but for the first row, which is restored.
The other rows are that reader's own changes. Only the first row's repair has had a second reader: as strict.

| Test | Change | Why |
|---|---|---|
| `TestAnotherWalletPaysForSetup` | The error must lack "Fix that", for "Mend" | The rename had emptied the check |
| `TestEachControlHasAPlantedBug` | Two controls have their new names | It failed after the rename |
| `TestTheBudgetOfADuty` | It counts on two threads. The budget is the same | With 32 threads a duty takes 31.9 to 33.1 datagrams, and with two 31.1 to 31.2. The budget is 32.5 |
| 19 slow tests | They moved from `make test` to `make sweeps`, `make virtual-tests` and `make commands`, which CI runs | `make test` must fit eight minutes on two cores |

## Since v0.3.0

These are two readings by models that wrote none of the changes. They begin at `9dc43b6c`, and the last commit read is `638036fa`.
The first found six weaker checks, and `c5e6d565` answers five. The second read all changes again, with that commit, and ran no test.
Additions, renames and new signatures are left out. No test was deleted, and no scenario file has changed.

| Test | Change | Verdict |
|---|---|---|
| Mutants `migrate-halts-nothing`, `halt-waits-for-a-view` | They name a unit test, since a halt now has two layers | Weaker, and [mended](#the-tests-of-upgrades-mended): two mutants now remove both layers, against the tests of whole operators |
| `TestDrawnUpgrades` (new), after seed 1100 failed | A confirmed halt binds only the logged committee | Weaker, and [mended](#the-tests-of-upgrades-mended): the excuse is gone |
| `TestDrawnUpgrades`, after seed 1471 failed | The excuse for two committees needs only a move that the log lacks, and no fork or takeover | Weaker, and [mended](#the-tests-of-upgrades-mended): the excuse is gone |
| `TestScriptAPoolOfTheThirdReleaseUpgradesOneByOne` (new) | Its final stop was taken out after 638 of 640 duties landed | Weaker, and [mended](#the-tests-of-upgrades-mended): the stop is back |
| `TestEachReleasesFoldersOpenSignMigrateAndReshare` | Idle folders had to sign after the upgrade. They must now sign nothing until the migration, say so, and sign after it | **Weaker in liveness**, by design. Stricter in safety |
| `TestScriptAPoolOfTheFirstReleaseMigratesAfterAllHaveUpgraded` | The folder's copy gets the new hot key. Since `c5e6d565` the untouched copy is tried first | Weaker, and [mended](#the-tests-of-upgrades-mended): that first status must fail for its hot key |
| `TestFsyncCompletesBeforeThePartialIsWritten` | It ignores what is sent before the first slot, when links open (T736) | **Slightly weaker.** As strict in each slot with duties |
| The helper `migrate` in `lab/released` | Two records for one, with the epilogue | Weaker, and restored: the opening must be final |
| `TestMembersThatUpgradeTogetherWithNoExecutionNodeSign` | It had come to fail because its folders lay idle. It now starts after one epoch | Weaker, and restored |
| `TestAFirstImportsHistoryHoldsWhateverBecomesOfASecond` | No vote while the nodes stand still, and some afterwards. It no longer tests the history | Weaker, and restored by `TestAFirstImportsHistoryHoldsAfterARestore` |
| The record driver's `check.py` | Two rules excuse a caught liar's seat. Blame needs a fault within 60 s, for 300 | Weaker, and restored: only the word that the one seat explains is excused. Stricter in blame |
| `TestOnlyMoreThanFTwinReportsSpoilTheProofOfAWaitingWorker` | Its peers report a twin and cannot show it | As strict for bare reports. `TestOnePeerShowsThatACopyRanDuringAShortAbsence` has the other case |
| `TestOnlyADiskWithEveryPlanIsProven` | A worker stays unplaced for 25 s, for an hour | As strict in safety. A long silence now ends the stamp; `absence_test.go` keeps an hour's wait for a node |
| `TestTheKeeperForgetsAtEachSignOfASnapshot` | It calls `Expect` before `Place` | As strict |
| `TestNoRestartRestoreOrVouchRevivesAHaltedKey`, `…RevivesAKeyWhileItsLogLoads`, `TestAnAcceptedKeysFormerMembers…` | Idle folders get a vouch, so that they sign first. Later vouches are of the stronger kind | As strict |
| The helper `migrateAndStopACopy` | The hot key must be replaced, where it had to stay (X534) | As strict |
| `TestALeaderThatHadNoChoiceIsNotTheAuthor` | The author must be the first leader, where there had to be none (P853) | As strict |
| `TestIzarKeysThatAreNotRegisteredForbidNoStop` | 32 leaves for 16, which are now refused | As strict |
| `TestAFileIsReadAsPeopleSaveIt` | A row lost two blank surplus cells, which are now refused | As strict, for a reader that takes less |
| The wallet's `TestRefusals`; the monitor's `snapshotFaults`; the rig of `pool/requests` | Another amount; an old head has a concern of its own; no default `XMSSEnd` | As strict |
| Mutants `command-fresh-deposit-for-any-key`, `command-takes-no-spare`, `deals-without-finality`, `never-dealt-again`, `rule-seats-a-cheat`, `twin-is-no-start` | They follow moved code | As strict: the same bugs and tests |
| The Makefile's lists, `make.sh`, the simulated ledger and chain, the judge of duties | New names, fixtures, faults and methods. A gas estimate takes a balance override. `orphan_old_parents` is off by default | As strict, and stricter with that key |
| `pool-status-never-asks-for-renewal.py`, `status-says-erased-while-leaver-holds-its-part.py` | `chain(300)` for 2000, so that the key outlasts the fork | As strict |
| `refused-import-signs-after-restore.py` | Its set-up lets a status ask for a backup | As strict: the old backups are still restored |
| `offline-top-up-is-called-a-repeat.py` | `pool apply` must call the file new, and a repeat must name it as old | Stricter |
| `TestASpareCannotCallAKeyLiveWhileTheFirstNodeIsHealthy` | It has lost its mark, M111 | Stricter |
| `TestANodeThatDeniesEachTransactionCannotEmptyTheAccount` | One payment, for up to four | Stricter |
| `TestASecondRunWaitsForTheRecordOfTheKilledOne` | One record for two, in five kinds of repeat | Stricter |
| `TestAKeyThatIsImportedAlreadyGetsAClaim`, once `…GetsNoClaim` | A repeat must claim the key, and a rival must be refused | Stricter |
| `TestOneVouchStartsAChainThatRestartsUnderIzarHaveStopped` | A vouch with no view and no flag must be refused | Stricter |
| `restart-without-a-person.sh`; the models `chainlog` and `keeper` | More refusals, searches and controls. No old bound has changed | Stricter |

K12 is no bug. Without a flag, a repeat and a second order are the same command line, and the promise of a safe repeat names those flags.
`Tips.MayExit` waits for finality, or each fork would grant a delegation's count anew. A delegated key's first exit therefore misses StakeWise's 10 s, and `docs/integrations.md` says to sign it beforehand.

## The tests of upgrades, mended

Their author wrote this table. It answers five rows of [Since v0.3.0](#since-v030). The next section has its second reading.

| Test | Now |
|---|---|
| `TestDrawnUpgrades` | Both excuses for S544 are gone, and seeds 1100 and 1471 pass. A lane that is open counts as migrated, even if the command then fails on its claims |
| `TestScriptAPoolOfTheThirdReleaseUpgradesOneByOne` | It has its stop again. The stopped key owes each vote up to its exported history, and 638 of 638 land. The tests of the two earlier releases share that count, and had come to fail without it |
| `TestScriptAPoolOfTheFirstReleaseMigratesAfterAllHaveUpgraded` | The untouched copy must exit 1 for its hot key, and succeed with `--read-only` |
| Mutants `halt-has-no-guard`, `halt-has-no-guard-after-a-restart` | Each removes both guards of a halt, and a test of whole operators catches it |
| `TestFoldersThatAreUpgradedAtOnceSignBeforeTheMigration` | It also runs on v0.1.0, where it failed as written. A lone image of v0.1.0 plans with no start check, so its plans cannot show recent use. That case demands no vote, advice to migrate, and every vote after a vouch |
| `TestAPoolMigratesWithoutHalfOfItsWitnesses` | It had stand-ins and no guardian. It now runs whole operators, which must also sign and reshare |

## Since 9d21bc3f

A model that wrote none of the changes read each one to an existing test, helper, judge, simulated node, model, mutant and script, and the changes to the manual.
It also read the later edits of tests that are new in this span. The last commit read is `b5f4b6a2`. No scenario file or walk-through has changed.

### Weaker, and tightened by the reader

A second reader has read these repairs, in `366bf151`. Each is as strict or stricter.

| Test | What it had lost | Now |
|---|---|---|
| `TestARestartIsRefusedWhileTheDataFolderLeadsNowhere` | **Deleted** in `21e682ad`, when a new test took its file. It is the test of [M739](../bugs/M739.md) | It is back, with a real vault, and passes. It catches the mutant `restart-with-no-data-folder` |
| The audit's `WrongLeaf`; `TestEachMisuseOfALeafIsFound` | It had to allow a regained leaf ([M860](../bugs/M860.md)). But it also allowed one beside a member that was paused or cut off throughout, or was down at the same time | It finds those three. **Still weaker:** the record has no words, so it cannot see that one is missing where all could have come. `ReusedLeaf` and `DoublePartial` are unchanged |
| `TestABlockThatShowsNoPaymentToItsFeeRecipient…` | Its case "through a contract" contradicted [W786](../bugs/W786.md), and rightly got a balance of zero. But so did "to a stranger" | The stranger's case also runs as before, with a growing balance |
| Mutant `a-start-clears` | It got a new seed, after the old one ceased to catch it. The bug and the check are the same, and about 1 seed in 2,800 shows it | The new seed catches it. `view-with-a-switch-clears` plants the same bug against a test with no seed |
| `TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses` (new) | After it failed, the share of pools that must reach its judge fell from a fifth to a twentieth | It draws 400 pools for 100, so 20 must reach the judge again |

### Weaker, and left so

| Test | Change | Verdict |
|---|---|---|
| `TestFoldersThatAreUpgradedAtOnce…`, on v0.1.0 | The new case failed, and now demands no vote until a vouch | **Weaker in liveness** than v0.3.0, where such folders signed. To pass them would reopen [S503](../bugs/S503.md), and the manual sends v0.1.0 through v0.2.0. The case of v0.2.0 is unchanged |
| `TestACeremonyBearsARestoreAtThePledge` | It lost its mark, and gained a meeting that may fail | **Weaker by one meeting**, which an unchanged test of safety wants to fail. Stricter in demanding the first certificate |
| `TestWhatShowsAKeyOfTheOldLogInRecentUse` | Another committee's plan now passes a queued key ([M547](../bugs/M547.md)) | **Weaker in safety.** A new test holds a restored disk. But for a restore of the vault alone, or under an earlier release, any key's plan now hides it. That is listed under [S515](../bugs/S515.md), whose marked test does not stage it |
| `TestASaleWhoseDraftIsDropped…` (new) | The buyer had to move by itself. The command must now refuse, and succeed with `--customers-from` | **Weaker by one flag**, with the product. No wrong epoch passes |

### As strict

| Test | Why |
|---|---|
| `replaceAndStop` and `expectNoneMissed` in `e2e` | The old count wanted votes of a stopped key, if the command returned late. That key now owes every vote up to its exported history, and may have no later one. The others are counted for longer |
| `TestAnOperatorWhosePeersAreDeadBlamesNoBeaconNode` | Only its mark is gone. It shows less than its name says: the misses precede the kills, and the fix gives them another reason ([W966](../bugs/W966.md)) |
| `TestAnOperatorThatImportsItsOwnExportAttestsWithoutFinality`, deleted | Its premise was that the command asks nothing. `TestWithoutFinalityAnOwnExportIsImportedOnlyIfConfirmed` holds that it asks, and catches the new mutant `history-with-an-unjustified-source`. A confirmed import still costs the votes |
| `TestAKeyThatAnEarlierReleaseImportedHasAClaim…` | A real second pool must be refused, where one address was read |
| `TestASlowFallbackHoldsUpNoSecondReading` | It times the call that now precedes a signature, with the same limit, for both readings |
| `TestAProposerOfTwoSlotsHasItsNewFeeRecipient…` | It says when the first block is built, and also demands the old recipient before that. A test of whole operators has the real path |
| `TestRestartedMembersWithThreeHeadsStillAttest` | Its nodes answer the new question, and it demands the right index. A node with no past blocks still costs the vote |
| `TestMigration`; mutant `view-old-release-for-ever`, deleted | Both demanded [M514](../bugs/M514.md). The moved key must now stay uncleared, and `view-old-release-is-anybody` plants the new rule's bug |
| `TestOnlyAMemberThatWatchedPassesAKey…` | Archive nodes leave the sighting as the only thing that holds the members |
| `TestEachCureForAThiefsAttemptsWorks` | It blocks the command that can still be blocked, and both must succeed after a cure |
| `TestWhatWaitsIsNotCalledMissing`, `TestOnlyASignedDepositInTheQueueCounts`, `TestTheEngineHearsOfAHalt…`, `TestInAnOutageNoBackup…`, `TestABuildersPaymentIsToldFromFees`, `TestARenewedTargetPassesAStoppedSourceOn`; `migrateTo`, `otherPool`, `notInVirtualTime` and the rig of `pool/requests` | New names, fields or fixtures, with the same demands. The rig leaves out the stopped validators that the pool leaves out |
| `model/chainlog` | `passes_strangers` binds more readers. No bound has changed. The members' claim is modelled as the one cell, so the model says nothing of two claims side by side |
| `model/startcheck`, `model/xmss` | New rules with their controls. The old controls, seeds and bounds stay |
| The simulated chain, ledger and nodes | More answers. The simulation's node keeps no past blocks, so no seed reaches the fix of [M152](../bugs/M152.md) |
| Twelve mutants that follow moved code | The same bugs and tests |
| Mutants `never-dealt-again`, `import-check-takes-unread-for-quiet` | The same bugs, with other tests. A second rule now covers each old test's case, and those tests are unchanged |
| `TestAnOverdueSwitch`, `TestARecordIsUnjustifiedOnlyPast…` and six mutants, all new and deleted again; one field of `TestHostileFieldsNeitherPass…` | They went with the rule that they tested. [M185](../bugs/M185.md) has its mark and its expected failure in the model again |
| `TestADelegationIsRenewedAndEndsWithTheHotKey`, `TestADiscardEndsAPausedJob`, `TestABlocksValueComesOffThePayout…` | They give what the product now asks for: `--renew`, the request's time, and an account's owner. The expected values are the same |
| `TestCreate`, `TestARepeatedCreationNames…` (two), `TestWhatAThiefOfTheDelegatedKeyOrders…`, `TestAThiefThatOvertakesOurCreation…`; the API's rig, the histories' operator | New signatures, a batch's name, and the product's own wiring |
| `consolidates-into-a-lost-key-before-izar-adapted.py`, `consolidation-gives-income-to-another-customer-adapted.py` | Each takes a refusal that names the cause, as its original meant to. The verdicts are unchanged |
| The tests of L963, M512, M514, M547, M859, M860, M990, P589, S550, S962, W511, W513, W548, W549, W784 to W787 and W789 | Their marks are gone, and no demand with them |
| The first tests of L631, M25, M162, M165, M180, P911, S544, S578 and S961 | The same. Each bug's rest has a new marked test |
| The Makefile; twelve tests in virtual time | One more sweep; they run side by side |

### Stricter

- The judge of `TestDrawnUpgrades`, the audit's `forLanes` with its test, `expectTheBooks`, and "old disks" in `interop --life` have each lost an excuse. The last has not been run since.
- `TestAProvedCheatGetsNoNewSeat` has one more case, from `30fa7fa1`, and catches `cheat-is-dealt-a-seat`.
- The two mutants `halt-has-no-guard…` were run again, and whole operators catch both.
- These have more demands: the three releases' scripts in `e2e`, `TestIzarKeysSignBlocksAgainInThePeriodAfterAMove`, `TestASpareOnABadChain…`, `TestAnOperatorIsNotSoundIfItMayFailUnseen`, `TestNoStakeGoesToAnotherCustomer`, `TestABackupWithErasedShares…`, `TestNoOldCopyOfTheOrders…`, `TestOnlyARequestAfterADiscard…`, `TestNoBarOrReplacementSeats…`, `TestNothingIsPaidOnAGuess…`, and the lists of samples and concerns.
- The record driver's `check.py` holds both columns of the payouts to the chain's books. It keeps a generation's earlier first epoch, and a new rule reports the view that moved it. That rule's one breach, [in seed 31](cases/record/leads.md), is by reading no bug: `from_epoch` rises on purpose to a second import's history. But the reference does not say what that field means, and the rule will report each such import.

### Promises that have narrowed

None of the five promises of [safety.md](../../docs/safety.md) has changed. These conditions have:

| Condition | Why |
|---|---|
| A balancer that gives only the first call to a stale node counts as lying | It is the rest of [S962](../bugs/S962.md), and has no marked test |
| Before a migration, members that lie or have missed a move count towards the 2f + 1 | The old words claimed too much. [S515](../bugs/S515.md) is marked |
| A repeated doppelganger check can need an archive node or a second import; an unmigrated key needs a lease | The costs of [S961](../bugs/S961.md) and [S544](../bugs/S544.md), in liveness |
| Payouts can fail until a flag names an account's owner | They guessed before |
| Within an hour, the same `pool delegate` renews only with `--renew` | It counts as a repeat |

## A lease runs from a reading

The announcement of an opening is gone: [S544](../bugs/S544.md). A second reader found three of these weaker: [the verdicts](#since-c2a88c39).

| Test | Change | Why |
|---|---|---|
| `TestAHealthyPoolSignsThroughItsMigrationWithNoExecutionNodes` | **Weaker.** As `…BesideAMemberWithNoExecutionNode`, one member is dead and one lacks a node | With no node at all, it demanded what slashes in `TestLaterWitnessesWithNoExecutionNodeStopAtAnOpening` |
| `TestNoOpeningIsSentThatTheWitnessesHaveNotNoted`, two controls of the model and their mutants | Deleted | No rule rests on an announcement. The control `assentsUnread` takes their place |
| Three tests of `logkeeper/lease_test.go` | The opening lands, and two witnesses have nodes. `TestOnlyOverFObjectionsEndALeaseForGood` has the single objection and the lasting refusal | They announced it |
| `TestAnUpgradedWitnessWithNoSeatPassesOldMembers`, which is marked | All eight operators run | With four away it would also demand [S1302](../bugs/S1302.md) |

## Checks that had stayed weaker at v0.3.0

The same reader went through what had been weakened, or not read again, from `943b0e31` to `9dc43b6c`. A second reader has read its three repairs, which only add checks.

| What | Verdict |
|---|---|
| A hung or workerless keeper counts as running | Hides [S578](../bugs/S578.md), which is marked. The assumption now ends after a minute |
| True execution nodes, no reverted finality, no image of an older release | The first hides [S1342](../bugs/S1342.md) and the last [S545](../bugs/S545.md), which are marked. The second is **still weaker**, as the price of a log on the chain |
| A member that awaits its start check, or lacks an execution node, is faulty | Hides [M942](../bugs/M942.md) and [M250](../bugs/M250.md), which are marked. **Still weaker** for a missing execution node |
| A switch alone can strand a key | Hides [C541](../bugs/C541.md), which is marked |
| A second import's history is not promised until the command succeeds | Hides [S1341](../bugs/S1341.md), which is marked |
| No change works without finality | **Still weaker**, by design |
| `interop --life`, "old disks" | As strict again, since [W511](../bugs/W511.md) is fixed. It has not been run |
| `all-duties-across-izar.yaml`, and the audit's excuse for blocks after a start | Hides M250 and [M1160](../bugs/M1160.md), which are marked. The excuse is narrower now |
| The histories' judge of `pool resume` | It now excuses only a clock that is over a slot slow, which is when a member refuses its node's head. Such a member is faulty |
| `same_terms` and `nothing_stranded`; `TestWhenAPoolMayMigrate` | **Still weaker** |
| `TestAMemberWithNoBeaconNode…` | As strict again: two waits up to the command's end |
| `TestTheAdviceOnAnotherPoolsPendingShare…` | Hides [M1901](../bugs/M1901.md), which is marked |
| The audit after a DKG | **Still weaker** by itself. `TestTheAuditJudgesEveryGeneration` and the virtual tests demand that the pool has each generation |
| Mutant `envelope-is-not-waited-for` | As strict again: `last-call-is-at-once` plants its first bug, and a test of the engine catches it |
| Mutant `second-start-forgets-the-block` | As strict again: `second-start-votes-twice` plants the same bug, and seed 3000000073 ends in a double vote |
| `HostileFields` lacks the start check's frames | Mended in part: `TestHostileFieldsNeitherPassNorHoldUpAStart` sends 28 such frames, from a member and a stranger. They reach real checkers and log keepers, but no whole operator |
| The rewritten tests of `keys/poolstate` and `node/keymanager`, and the deleted ones of takeovers | **Still not read** but by their names |
| `TestTheBudgetOfADuty` | **Still weaker.** The threads were cut after a failure, and on 32 a duty can exceed the budget by 2%. It has no fault, and guards a cost |
| `make old-disks`, `make large-old-disks` | **Still weaker.** The first form could not pass, since only `devnet run` holds ceremonies. So only that command tries lost disks with a ceremony's keys in those scenarios |
| `bench/restarts.sh` | As strict. The scenario format refuses `only: worker` for the kills that it leaves alone, and they still happen |
| The drivers of the 11th to 13th checks | **Cannot be read**, since they were not kept. The [record driver](cases/record/driver/README.md) is kept, and has been read |

## With the fixes of S1340, S1346, S578 and L964

| Test | Change | Second reader |
|---|---|---|
| `TestANodeThatWantsARecipientServesOnlyIfItsStateHasTheParent` | Now `…OnlyIfItConfirmsItsAnswer`. It falsifies the new check's result in the same two ways, and a third | a second reader: stricter |
| `TestNumberCodeReturnsTheNumberOfTheBlockAskedFor`, `TestOnlyALaterStateHasABlocksHash` | Gone with their checks. `TestAConfirmationSucceedsOnlyForItsBlockAndItsAnswer` runs the new one on geth | a second reader: as strict, by reading |
| `TestAnEndlessWalkKeepsNoSpareOut`, `TestAFallbackServesBesideANodeThatMakesUpParents` | Their liars now confirm their answers. Since S962 they had failed the check, and so never reached the walk | a second reader: stricter |
| `TestOneWrongFieldOfTheFirstNodeChangesNoBooks` | Stricter: it excuses no gap, always runs the kinds that it had excused, and has a third chain with an outage ([P1460](../bugs/P1460.md)) | a second reader: stricter |
| Mutants `old-state-is-believed`, `unchecked-state-is-believed` | The same bugs in the new code, against the same tests | a second reader: as strict, and both are caught |
| `TestPagesOfTwoForksNeverMakeAThirdState` | It failed with [L964](../bugs/L964.md)'s spares: a left page now differs between the forks, so a mixture opens with the right data and secrets, but asks for a rewrite. The test now demands that of each mixture, and compares the rest as before | a second reader: as strict on the state. A mixture keeps erased secrets until its rewrite, so the reader also demands that it refuses an append |
| `TestACopyThatEndsBeforeASaveIsRestored` | It demands one more share | a second reader: stricter |
| Mutant `a-start-clears` | The same bug. Whole operators in virtual time now catch it, in all three cases of a test, in the place of 1 simulated seed in 2,800 | a second reader: as strict, and caught |
| `TestAfterAnAbsenceAProofWaitsFor2fMembers`; mutants `import-again-checks-too-soon`, `import-check-counts-the-last-vote` | Only a new argument, and the same text spaced anew | a second reader: as strict |

## With the fix of W1500

| Test | Change | Second reader |
|---|---|---|
| `TestEveryCommandMeetsEveryTrouble`, `TestEachCommandHasARowInTheTable` | `setup`, `invite`, `serve` and `init` have rows, where they were exempt | a second reader: stricter. The row of `invite` sees only its time run out |
| `TestACertificateIsRenewedWithNoRestart` | Follows a changed signature | a second reader: as strict |

## Plans that move

| Test | Change | Second reader |
|---|---|---|
| The simulation's check `second-plan` | Looser, because [the rule has changed](../bugs/M15.md): the process that wrote a plan may give it a later slot with the same source, once its slot is truly over. Any other process must keep the version that it found | a second reader: **weaker than the rule**, and tightened: no plan moves after a vote. It still sees no confirmation or adoption, which `move_test.go` does |
| `TestWalksOfSeven` | Stricter: the rules' walks also move plans | a second reader: as strict. Its seeds now draw other walks |

## With the fixes of P911 and P940

| Test | Change | Second reader |
|---|---|---|
| `TestAThiefAndALiarSpoilNoValidatorsKey` | It no longer demands that the thief's erasure succeeds. It wants the key at all three honest members. It had wanted a command with no failure, but the command rightly names the fourth, which has destroyed its part | a second reader: the old test was wrong, and this is as strict. `TestAWithheldCertificateSpoilsNothingAfterAResharing` keeps the old demands |
| `TestARenewedTargetPassesAStoppedSourceOn` | A refusal fails it, in place of a panic, so that a mutant can count as caught | a second reader: as strict |
| Mutants `api-repeat-makes-new-validators`, `ceremony-is-erased-beside-a-running-member` | Their lines have moved to other files | a second reader: as strict |

## Advice, and clocks that are apart

| Test | Change | Second reader |
|---|---|---|
| `TestTheFallbackIsFoundBeforeTwoLiarsOnFarLinks` | Its mark is gone | a second reader: stricter |
| `TestLiarsThatHurryTheTimersOfFarMembersCostNoVote` | Its mark is gone. Its body is a helper that counts turns from the liars', and plays the same run | a second reader: the same run. M1162's mark is on a new one |
| The audit, under Izar | Stricter: a newcomer excuses blocks only until it can have regained its leaves | a second reader: stricter |

## A denial beside members of v0.2.0

| Test | Change | Second reader |
|---|---|---|
| `TestAWithheldPayloadGetsItsVoteBesideTwoMembersOfAnEarlierRelease` | Replaced. It wanted our partials before 9 s, when they could be false. `TestAWithheldPayloadGetsItsVoteBesideMembersOfAnEarlierRelease` wants the whole signature submitted, in 15 committees | a second reader: the old test was wrong, and this is stricter. Its old members are scripted |

## With the fixes of L1501 to P1504

| Test | Change | Second reader |
|---|---|---|
| The `-adapted.py` copies of `undone-policy-…`, `corrected-policy-…`, `sale-keeps-…` and `new-recipient-…` | Each original ends in a refusal that asks for a flag. The copy gives that flag, and checks the same amounts | a second reader: **weaker by one flag.** The copies do not check the refusal without it, so run the originals too |
| The simulated execution node | Refuses a transaction that the account cannot pay beside its others that wait | a second reader: stricter |

## With the fixes of M165 and M1424

| Test | Change | Second reader |
|---|---|---|
| `TestAThiefsAttemptsDoNotBlockAnOfflineGuardiansMove` | It had no draft. Its body and its mark are now `…AMoveWithOnlyTheHotKey`, and the name went to a test with one | a second reader: as strict. The old body and mark are unchanged |
| The slashing store's samples; `newFleet` | Their literals have [M1424](../bugs/M1424.md)'s new field, as zero; it is split in two | a second reader: as strict |

## The case of L1501's export

| Test | Change | Second reader |
|---|---|---|
| `wallet-repeat-pays-twice-adapted.py` | The original counts the empty transfer that cancels as a second payment. The copy allows that one, and wants exactly one record | a second reader: **weaker by one fee.** It does not check that the second transaction is empty |

## The wait for a block's leader

| Test | Change | Second reader |
|---|---|---|
| `TestBlindReceiptsHideNoShortfall`, `TestMixedBlocksBesideTwoDeadMembersLandWithRoundTripsOf400ms` | Both pass. Their marks have gone to two new tests, of draws that still lose their blocks | a second reader: stricter. Both keep their draws |

## No vouch stands for a lease

| Test | Change | Second reader |
|---|---|---|
| `TestAVouchOutlastsALeaseOnlyWhileTheChainStandsStill` | Now `TestNoVouchStandsForALease`. Its one case that wanted a plan was [S1581](../bugs/S1581.md), and now wants none | a second reader: the old case was wrong, and this is stricter |
| The mutants `lease-by-a-vouch`, `view-takes-a-halt-back` and `unlogged-share-outlasts-the-opening` | The same bugs, in the new code. The first has a new test | a second reader: as strict, by reading |

## With the fixes of L1506 to W1508

| Test | Change | Second reader |
|---|---|---|
| `TestEachCommandGoesByEachStanding` | "no member's table" now wants both top-ups refused | a second reader: stricter |
| `TestABuyerWhoseRecipientIsOrderedLate…`, `TestInDrawnOutages…` | Their set-ups are shared with new tests | a second reader: as strict |
| `TestEveryConcernHasAFault` | The new concern `peers_unheard` has a reason, and no row. Only `monitor`'s table shows it | a second reader: **one more exemption.** The older concerns are checked as before |

## Since c2a88c39

A model that wrote none of the changes read each one to an existing test, model, mutant, judge and case script. Its verdicts stand in the rows above, and here. No scenario file has changed.
Its own repairs add checks and cases, and nobody else has read them.

| Test | Verdict |
|---|---|
| `TestAHealthyPoolSignsThroughItsMigrationWithNoExecutionNodes` | **Weaker**, and the lost duties were no known issue. The old case is back, marked as [M1600](../bugs/M1600.md) |
| `TestAnUpgradedWitnessWithNoSeatPassesOldMembers` | **Weaker:** no mark had operators away. `TestAnUpgradedWitnessPassesOldMembersWhileOtherOperatorsAreAway` now has |
| `TestAHaltThatTheWitnessesReadEndsTheLeaseOfAMemberWithNoNode` | **Weaker.** The halt that the guardian has not signed is back. **Still weaker:** its restored witnesses have no node, so its last check cannot fail. That is [mended](#orphans-proven-starts-and-restored-checks) |
| The other tests of leases, their model and mutants | As strict, for the new rule |
| Not listed: the models `keeper`, `startcheck`, `openings` and `standings` | As strict, with more steps and controls |
| Not listed: `TestDrawnUpgrades`, `expectNoBar`, `TestFilesHoldEachRequestOnceAndInOrder`, two `lib.py`, and the simulated node's check of a state | As strict. Earlier seeds keep their draws, and the limits are the same |
| Not listed: mutants `import-check-takes-unread-for-quiet`, `izar-plan-mixes-addresses`, `pass-outlasts-an-early-switch` | The same bugs, against the same tests |
| Not listed: a mark each of C1222 and W822, and the sample of `step-announce-opening` | The marks went from unchanged bodies, and the sample with its step |

## Leases through lost files, reorgs and doubtful openings

| Test | Change | Second reader |
|---|---|---|
| `TestAGuardianThatNeverTookOverEndsNoLease` | It passed, and is now marked as X941, with the same body. That is the cost of [S1300](../bugs/S1300.md), whose twin it is | [below](#from-3fefb753-to-aa96a0e9) |
| The tests of S1300, S1513 and M1582 | The marks went from unchanged bodies | [below](#from-3fefb753-to-aa96a0e9) |
| `startcheck`'s stand-in `migrated` | It has the new method `HasFinalOpening`, and takes each opening for final | [below](#from-3fefb753-to-aa96a0e9) |
| Model `leases` | More steps and six more controls. A restart now forgets an end that the vault lacks | [below](#from-3fefb753-to-aa96a0e9) |
| Mutant `lease-outlasts-another-guardians-opening` | The same bug in the new text, against the same test | [below](#from-3fefb753-to-aa96a0e9) |

## Firm verdicts

| Test | Change | Second reader |
|---|---|---|
| `verdictFrame`, of `TestAVerdictCountsOnlyForTheImportThatItNames` and `TestALateVerdictLeavesNoEmptyValidatorInTheVault` | Its verdict is firm, so that f + 1 still count. `giveVerdicts` sends v0.3.0's frame as before | [below](#from-3fefb753-to-aa96a0e9) |
| `TestAMemberThatHasMissedACheckPutsASightingBeforeOldVerdicts` | It has lost its mark, and its body is the same | [below](#from-3fefb753-to-aa96a0e9) |
| The mutants `import-verdict-of-one-member` and `import-sighting-falls-to-2f-verdicts` | The same bugs, in the new lines | [below](#from-3fefb753-to-aa96a0e9) |
## Two tests that were renamed with no entry, and the fixes of L1511 and W1780

| Test | Change | Second reader |
|---|---|---|
| `TestAKeyThatIsImportedAlreadyGetsNoClaim` | Since `6786af54` it is `…GetsAClaim`, and wants the opposite | a second reader: the old test was wrong, since a key with no claim is free for a second pool. The new one is stricter: it also has a plain repeat, and wants that pool refused |
| `TestUnderIzarEvenAShortAbsenceOrAMoveExcusesBlocksUntilTheNextPeriod` | Since `bcbeddfa` it is `TestUnderIzarOnlyLeavesThatCannotBeRegainedExcuseBlocks` | a second reader: stricter. Both blocks that it excused are now owed, though its first restart is two slots sooner. It excuses only two restarts at once |
| `TestASaleOutlastsAChangeOfCustomersByTheEarlierRelease` | Its mark is gone | [below](#from-3fefb753-to-aa96a0e9) |
| `TestAWithdrawalRefutesNoSoundNode` | A helper has moved out of it | [below](#from-3fefb753-to-aa96a0e9) |

## From 3fefb753 to aa96a0e9

A model that wrote none of the changes read their diffs, and ran nothing. This is no audit.

| Test | Verdict |
|---|---|
| `TestAGuardianThatNeverTookOverEndsNoLease` | **Weaker:** it passed, and is now expected to fail. That regression is the listed cost of [S1300](../bugs/S1300.md) |
| The tests of L1511, M1582, S1300, S1513 and S1621 | Stricter: the marks went from unchanged bodies |
| `TestEveryCommandMeetsEveryTrouble` | Stricter: the old troubles stay, and kills are added |
| `TestAWithdrawalRefutesNoSoundNode` | As strict: a function has moved |
| `verdictFrame`, `giveVerdicts` | As strict, for the new rule. The nameless frame is firm too, so it is no longer that of v0.1.0, though its comment says so |
| The stand-ins `migrated` and `crowd` | As strict: a new method and a new field |
| Model `leases` | Stricter: more steps, six more controls, and a lifted lease counts as signing |
| Mutants `import-sighting-falls-to-2f-verdicts`, `import-verdict-of-one-member` | As strict: the same bugs and tests |
| Mutant `lease-outlasts-another-guardians-opening` | **Slightly weaker:** it drops the whole assignment, where it dropped one condition. That condition is gone |
| Case `left-out-import-signs-on` | Stricter: the execution node is cut too. It waits five epochs more, and no longer covers both nodes' return |

**Weaker promises.** The guardians of X941 and M162 can now stop an unmigrated pool's validators. M1702 and M1722 are new known issues.
`docs/safety.md` is stricter. Its "signs no lower source than they do" leaves out the cap in [S1720](../bugs/S1720.md).

| No fix exists? | Verdict |
|---|---|
| S1621 | Holds once 2f + 1 such members have shares: they sign alone. To deal them a second import is a choice |
| M1702 | Holds for rules that go by the members' disks and answers. It does not treat new evidence, such as the guardian's word |
| M1722 | No proof, and none is claimed: a fix was not tried |

## With the fixes of W1920 and U1921

Second reader: see the two readings from aa96a0e9 below.

| Test | Change |
|---|---|
| `TestEachFaultShowsInEachView` | The row "a start with no log of the pool" expects the new problem `definition_lost` beside `uncleared`, and asks the doctor of the stopped operator too. One row is new |
| The mutants' search in histories | It goes on after a history that breaks another rule, which the unmutated build must pass |

## With the fix of M1722

| Test | Change | Second reader |
|---|---|---|
| `TestARebootLongAfterAMoveIsNoMove` | The mark went from an unchanged body | see the two readings from aa96a0e9 below |
| Model `failovers` | Two more steps and one more control. Its goal asks who has met the copy, and not who has answered its latest keeper | see the two readings from aa96a0e9 below |

## With the fix of S1345

| Test | Change | Second reader |
|---|---|---|
| `TestVouchingTakesTheDisksWordUntilTheNextStart`, `TestAVouchIsRefusedForAnEmptiedStoreUntilItHasAVote`, `TestAVouchWaitsUntilTheStartEpochHasBegun` | Each demanded a plan in the start epoch, which is [the bug](../bugs/S1345.md). Each makes the same checks an epoch later. The first also demands the refusal, and the third the lowered report | see the two readings from aa96a0e9 below |
| `recovery.pml`, `model/keeper` | A vouch gives no epoch. The control `VOUCH_OWNS_VOTED_EPOCH` is now `VOUCH_OWNS_EPOCH`, with the same step | see the two readings from aa96a0e9 below |
| Mutants `vouch-plans-a-voted-epoch`, `leaf-vouch-owns-the-epoch` | Their function is gone. The first is now `vouch-owns-the-start-epoch`, and the second plants the same bug | see the two readings from aa96a0e9 below |
| The simulator's check of second plans | Stricter: a vouch excuses none | see the two readings from aa96a0e9 below |

## With the fix of S1880

Second reader: see the two readings from aa96a0e9 below.

| Test | Change |
|---|---|
| `TestBeforeTheMigrationViewsPassOnlyAKeyInRecentUse` | Its opened views name the key as migrated. A new step wants a refusal where one does not |
| Mutant `old-view-passes-an-idle-key` | The same bug, in the line's new text |
| Model `oldPool` | A new setting, `leftOut`, and its control. Without that setting the walks are as before |
| The key managers' `member`, and `moveImportedKey` | A member can be unlinked, and any key can be moved. No existing test does either |
| `verdictFrame` | Only its comment |
## With the members' check of tries, and the table's kills

| Test | Change | Second reader |
|---|---|---|
| `TestEveryCommandMeetsEveryTrouble` | Each of the 20 troubles also runs with a kill, after which no byte is sent and no write stays. All passed at once. The runs with an interrupt are as they were | see the two readings from aa96a0e9 below |
| `TestALateWinnersDepositTakesItsRivalFromTheStore`, `TestALateSwitchLeavesAnEarlierReleaseNoRivalToMake` | They look only for the form of note that v0.3.0 knows. The second has lost its mark, and a new test has one for the rest of L1641 | see the two readings from aa96a0e9 below |
| `TestAnEarlierReleasesDraftOfAUsualTopUpIsNew` | Has lost its mark | see the two readings from aa96a0e9 below |
| The mutants `delegate-thief-is-funded` and `earlier-top-up-is-never-whole` | The same bugs, in the new lines | see the two readings from aa96a0e9 below |
| `TestAJobHandsOutOneDepositWhicheverTryIsMadeFirst` | Stricter: the pool must not even ask for the outranked try's deposit. The members' new refusal had let the mutant `job-funds-each-try` survive | see the two readings from aa96a0e9 below |
| `TestFlagsAreReadAsTyped` | Three more rows, for W1861 | see the two readings from aa96a0e9 below |
| `TestForkSchedules` | Its set-up pins the chain once, not once for each node, since a repeat now has the nodes examined again (W1862). Its rows and checks are the same | see the two readings from aa96a0e9 below |
| `TestALateWinnersDepositTakesItsRivalFromTheStore` | After its second reading it is `TestALateWinnersRivalIsNeitherMadeNorFunded`. It also runs `Resume` and `Create` with the store alone, and demands that the rival is not made, and has no deposit. It fails if the pool ignores which try leads | a second reader, by reading: as strict as the first form in what matters, a second deposit. The note itself stays in the store |
## With the fix of M1842

| Test | Change | Second reader |
|---|---|---|
| The script `restart-without-a-person.sh` | One more step: `splitkey version` refuses a bad deadline of the worker that asks | see the two readings from aa96a0e9 below |

## Whose a fee recipient is, and two nodes that differ

| Test | Change | Second reader |
|---|---|---|
| `expectEachIsChargedItsOwnFees`, of five tests of sales, and `TestASaleThatIsDatedAfterItsRecipient…` | The payouts must ask about just the accounts that two customers have had, and are told. The amounts are held to the chain's as before. **Weaker by that flag**, with the product: [L1802](../bugs/L1802.md), whose mark went | see the two readings from aa96a0e9 below |
| `TestDrawnHistoriesPayWhatTheChainsBooksGive` | The same histories and amounts. The payouts must fail if a key's own recipient was paid under two customers, may fail only for a key that was sold, and are then told | see the two readings from aa96a0e9 below |
| `TestTheEarlierReleaseKeepsTheNotesAndSeesTheSameCustomers` | Its awaited sale is a backdated one, with the note that has replaced that one | see the two readings from aa96a0e9 below |
| The cases of sales in `fixes-books/` and `fixes-sales/`, and new-recipient-brings-a-dated-sale-forward-adapted | They stop at that question. `fixes-sales/answering.py` runs one unchanged, and answers only what is asked | see the two readings from aa96a0e9 below |
| `TestAWithdrawalRefutesNoSoundNode` and `TestTheWithdrawalOfAWithheldPayloadRefutesNoSoundNode` | The same faults. Beside one sound node they wanted a gap, and now want the chain's books: [P1820](../bugs/P1820.md) | see the two readings from aa96a0e9 below |

## Orphans, proven starts and restored checks

| Test | Change | Second reader |
|---|---|---|
| 13 scenario files, each virtual test and each seed with `own_blocks` | The chain orphans a block on an old parent, which counts as lost. The simulation excuses that only if over f members were faulty or lacked the true parent, and then still wants the signature in time | see the two readings from aa96a0e9 below |
| The audit | One more group must land: the duties that only a proven start's recovery excused | see the two readings from aa96a0e9 below |
| `TestALeaderWhoseNodeLagsIsPassedOver` | **One case has another outcome.** With three nodes behind, the one current leader's block landed, and now the next leader's does. That case demanded [M1900](../bugs/M1900.md), whose new case the others cannot tell from it. Two more want the first leader's block where f + 1 nodes are current | see the two readings from aa96a0e9 below |
| Mutant `old-parent-passes` | The same bug in the new text, against the same test | see the two readings from aa96a0e9 below |
| `TestAHaltThatTheWitnessesReadEndsTheLeaseOfAMemberWithNoNode` | Its restored witnesses now read a fork with no halt, and a fresh member shows that they do give a lease. The mutant `lease-forgets-a-refusal` names this test, which catches it | see the two readings from aa96a0e9 below |
| `TestEachFaultShowsInEachView` | `peers_unheard` has a row, and has lost its exemption | see the two readings from aa96a0e9 below |
| `wallet-repeat-pays-twice-adapted.py` | It checks that the second transaction is an empty transfer to the payer itself | see the two readings from aa96a0e9 below |
| The histories' judge of `pool resume` | A clock that is 3 s slow is no longer excused | see the two readings from aa96a0e9 below |
| `TestAMemberWithNoBeaconNode…` | It also counts up to the command's end, and allows no third wait. The member asks 311 times, with one validator or five. Two waits are 304 at most, so the bound is 324 | see the two readings from aa96a0e9 below |
| `TestTheAdviceOnAnotherPoolsPendingShare…` | Its set-up is shared with the marked test of M1901 | see the two readings from aa96a0e9 below |

With these changes, each of the scenarios that CI runs as real processes ran three times, on three cores that other work shared. All passed but `all-duties-across-izar`, which then ran more often. Two at a time, it failed 3 of 10 runs for late attestations, with no block on an old parent. Alone it passed 3 of 3.
Four at a time, both runs without the changes and both with them failed alike, at 186 to 202 of 210 duties. So those cores were too few for it: a leanXMSS vote takes some 60 ms of CPU, and twelve are due in each short slot. It passed in both dialects in the whole CI.


## With the fixes of C1881 and C1884

Second reader: see the two readings from aa96a0e9 below.

| Test | Change |
|---|---|
| `TestMigration`, of `node/startcheck` | **One row is reversed:** a final opening now passes a kept key at a vault that is ahead of it, since that refusal was C1884. A new row wants the refusal before finality, and each pass checks `LacksOurEntries`. The stand-in calls a young opening not final |
| Mutant `view-of-another-old-log` | The same bug, in the function's new text |
| Model `hearsay` | A new step, and two more controls |

## After the fix of S1345

| Test | Change | Second reader |
|---|---|---|
| `TestBaitSlashesOnlyWithoutTheFence`, `TestSecondBlockIsSlashed` and `TestBothHalvesAreSubmitted` | Their operators with no start rules got the start epoch by a vouch, which now gives none. So the double bait slashed nobody, and two of them failed. Those operators now get a false proof too. The fenced cases and all assertions are as before | see the two readings from aa96a0e9 below |

## Sales, orders and the record's checker, from aa96a0e9

A second reader, a model that wrote none of these changes, read their diffs up to `fc6e0319`, and the checker's in "Check every promise with one command".

| Test | Verdict of a second reader |
|---|---|
| `TestEachFaultShowsInEachView`, with W1920; the monitor's `snapshotFaults` | Stricter: a problem where a warning did, the doctor of a stopped operator, and new rows |
| The mutants' search in histories | As strict. It still wants the named rule, and the unmutated build must pass each history that it goes past |
| `expectEachIsChargedItsOwnFees` | **Weaker by one flag**, with the product. The amounts are the same, and the set of accounts that are asked about is exact |
| `TestDrawnHistoriesPayWhatTheChainsBooksGive` | **Weaker by that flag:** the payouts may ask for any key that was sold, and the whole span is always told. Stricter in refusing a guess |
| `fixes-sales/answering.py` | The same. It checks that a failed run leaves no file |
| `TestTheEarlierReleaseKeepsTheNotesAndSeesTheSameCustomers` | As strict. The note of its old case no longer exists |
| `TestAWithdrawalRefutesNoSoundNode`, `TestTheWithdrawalOfAWithheldPayloadRefutesNoSoundNode` | Stricter: the chain's books, where a gap did |
| `TestALateWinnersDepositTakesItsRivalFromTheStore` | **Weaker.** Its old assertion was run, and fails: the rival's note now stays in the store. The new one asks for a form that a later try never gets, so it no longer tests its name. `TestMembersSignTheDepositOfOnlyOneTry` and `TestAJobHandsOutOneDepositWhicheverTryIsMadeFirst` guard against a second deposit |
| `TestALateSwitchLeavesAnEarlierReleaseNoRivalToMake` | As strict for its claim, since v0.3.0 reads only that form. Its mark went with a changed body |
| `TestAJobHandsOutOneDepositWhicheverTryIsMadeFirst`, `TestAnEarlierReleasesDraftOfAUsualTopUpIsNew`, `TestFlagsAreReadAsTyped` | Stricter: one more check, no mark, and more rows |
| `TestForkSchedules`; mutants `delegate-thief-is-funded`, `earlier-top-up-is-never-whole` | As strict: the same rows, bugs and tests |
| The checker's `the_page_is_true` | **Weaker, after a breach.** Beside a liar, `brink` with `votes_missed` may now stand for three epochs with no vote. It does not ask for a second faulty member, and no marked test has that case |
| Its `operators_start_and_stop` | **Slightly weaker.** Any failure that names `.backup.new` passes, without a check that a share was erased. The manual has that case |
| Its `rest-drafts` | **Weaker,** with the product: one member runs v0.3.0 when the drafts are applied, where five did |
| Its `rest-narrow_key` and `fleet-relays` | **Easier in timing, after failures:** slots of 2 s for 1 s, and a lead of 12 epochs for 8. The checks are the same |
| Its `lab.py` | Stricter in its own rules on slashings and partials. It now always takes a dealer's keys |

## Vouches, imports, orphans and the keeper, from aa96a0e9

A second reader, a model that wrote none of these changes, read their diffs up to `3c36f812`, and ran nothing.

| Test | Verdict of a second reader |
|---|---|
| `TestALeaderWhoseNodeLagsIsPassedOver` | **Weaker in one case,** with the product: if only the first leader's node is current, a block on the older parent now lands, which a chain may orphan. That takes over f lagging nodes, and is the stated cost of [M1900](../bugs/M1900.md). Stricter by three cases |
| `TestMigration` | **Weaker in one row,** with the product: a final opening passes a kept key at a vault that is ahead of it. The old row demanded [C1884](../bugs/C1884.md). The refusal is still wanted before finality, and a test of `core/slashing` holds it for a key that the opening lacks. Each has a mutant |
| The adversary's unfenced operators | As strict. Only the controls get the false proof, and they must still be slashed |
| The simulation's excuse for an orphaned block | Stricter. Such a block counted as landed, and is now excused only if it came in time and over f members were unable. A member counts as unable if its node lacked the parent as the slot began, even if it came in time for the block |
| The audit's proven starts; orphaning in scenarios and virtual tests; the histories' slow clocks | Stricter: one more group, more lost blocks, and a narrower excuse |
| The start seeds of `no-deadline` and `unjustified-proposal` | As strict: the same bugs must break the same checks. The seeds were chosen after a search, so they do not show how soon one finds those bugs |
| The three tests of vouches; the simulator's second plans; `recovery.pml`, `model/keeper` | Stricter: the start epoch is refused, and each other check is made an epoch later. The models lose a step that the product has lost |
| `TestARestoredDiskThatIsVouchedForVotesOnce`, `TestARebootLongAfterAMoveIsNoMove` | Stricter: the marks went from unchanged bodies. S1345 keeps a mark, on a new test |
| `TestBeforeTheMigrationViewsPassOnlyAKeyInRecentUse`; models `oldPool`, `hearsay` and `failovers` | Stricter: more steps and controls. The reworded goal of `failovers` is no safety rule |
| `TestAHaltThatTheWitnessesReadEndsTheLeaseOfAMemberWithNoNode`, `TestAMemberWithNoBeaconNode…`, the row for `peers_unheard` | Stricter: the first one's last refusal can now fail, and the others have more checks |
| `TestTheAdviceOnAnotherPoolsPendingShare…`, the key managers' `member`, `moveImportedKey` | As strict: only set-up has moved or grown |
| The six mutants with new text or another test, and `vouch-owns-the-start-epoch` | As strict. The last plants the rule that the fix removed, in place of a mutant of that rule |
| `TestALateWinnersRivalIsNeitherMadeNorFunded`, read later | Stricter than the form that it replaces: the rival must be neither made nor funded |

## With the fix of M1893

| Test | Change | Second reader |
|---|---|---|
| Model `hearsay` | It counts the seconded verdicts, where it noted only whether there was one | below |
| Mutant `import-passes-by-few-old-verdicts` | The same bug, in the line's new text | below |

## From d9c4c293 to 2d5de629

A second reader, a model that wrote none of these changes, read their diffs.

| Test | Verdict of a second reader |
|---|---|
| `model/chainlog` `hearsay` (7324c01b) | Stricter. A seconded verdict no longer raises the source by itself: at most f verdicts may name one. No step or invariant is gone. The model leaves out the wait, so it allows more orders than the code. |
| `import-passes-by-few-old-verdicts.mutant` (7324c01b) | As strict. A verdict of v0.3.0 still counts as firm in it. Applied through an overlay, it fails its test. |
| `TestThePayoutsAskWhoseAnAccountIsThatTwoCustomersHaveHad`, by its helper `reportOfBlock` (f7e46dd3) | Weaker in one row, and as strict with its new neighbour. Rows and assertions are the same. "One from after a backdated sale" now passes with no note, since `replacedIn` guesses the same. With notes written only for epoch 0 this test passes, and `TestACorrectedBuyerPutsNoEarlierAccountInDoubt` fails. With no notes at all, this test fails. |
| `TestEachRequireHasTheForksReadAnew`, `leftout_test.go`, `oldverdicts_test.go`, the Makefile's `sweep-names` | As strict: the existing tests are unchanged, and others are added. |
| `twopools_test.go`, `reloadnodes_test.go`, `places_test.go`, `restartfiles_test.go` (0be27081 to 35bf80e7) | As strict: the existing tests are unchanged, and others are added. |
