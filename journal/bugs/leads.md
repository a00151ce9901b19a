# Leads

What was read or seen once at c99aaf23, and not reproduced then. Each became a bug, or is shown here to be none, but for the first two, which nobody has traced.

| Lead | Verdict | Evidence |
|---|---|---|
| 286 partials came over a second late in [a rebalance](../evidence/rebalance.md#the-other-runs) | not traced; one way to it is [W16](W16.md), fixed | That run had 39 operators on each core. A partial then had no deadline in a link's queue, and now it has. But the lateness was timed at the receiver, so a stalled receiver would look the same, and breaks no promise. The run was not repeated |
| 31 misses in [one slot of churn](../evidence/fourth-check.md#the-misses) | not traced | All 57 living operators had started together on 4 cores, two slots before. The misses are 0.23% of that run, within the brief's 1%. A slow machine is likely and not proved. The run was not repeated: a try in virtual time had not ended after six minutes |
| A member that has decided still signs a target that its node has since dropped | none | By reading. A member decides only a target that its node had validated, and asks for its partial in the same step unless it waits for a plan. A block that orphans the target later meets a plain client's vote just so. No other vote can follow the decision, so to hold back would only lose the source's reward |
| A leader whose blocks fail only in execution is never passed over | [M42](M42.md), fixed | `TestALeaderWhoseBlockWasRefusedIsPassedOver` |
| The lab's chain checks no state root | true, and no bug of the product | It has no state to compute one from. So a scenario counts a block with a false root as landed, and cannot show M42. That bug's test has the nodes refuse such a block |
| A blinded block's fees are not checked | none that can be fixed | A blinded block shows its builder's address, and the payment is a transaction that it hides. [safety.md](../../docs/safety.md) does not promise it, and builders are off unless the pool asks for them |
| The proof in a stop's unused draft is good for ever | [L20](L20.md), fixed | `TestTheProofInAStaleDraftStopsNoKey` |
| A restore to a backup from during the doppelganger check stops an imported key | [fixed](restore-during-check.md) | `TestAKeySignsAgainAfterARestoreToTheTimeOfItsCheck` |
| After a takeover, a copy of the log can refuse a valid one for good | Settled as [missed-takeover](missed-takeover.md) | What stays there was run once more: copies that had retired a witness of the takeover did not follow it. They count as unheard at the gate, so it refuses. `TestACopyThatHasRetiredATakeoversWitnessFollowsTheNextTakeover` has the way out |
| The status lists a dropped mandate that was ordered again | None since [the gate](../decisions/takeover-gate.md) | A dropped change of witnesses, a vouch and a delay left the status once each was ordered again. `TestAKeyThatCannotComeBackYetHoldsUpNoOtherKey` holds that for an admission and an import |
| A pool loses its chain spec if its witnesses change before genesis | [C19](C19.md), fixed | `TestAPoolKeepsItsChainSpecWhenItsWitnessesChange` |
| `init` or `join`, killed before `config.yaml`, leaves a folder that every command refuses | fixed | Both now write the settings first, by the same code. After a kill the same command runs again, or it names `splitkey record` if only the record is missing. `TestAnInitThatWasKilledCanBeFinished` runs `init` only |
| `pool hot-key` in an empty folder takes the password `x` | fixed with [L6](L6.md) | `TestAFirstHotKeyInAFolderTakesNoShortPassword` |
| `backup /dev/stdout` hangs | fixed with [L5](L5.md) | `TestABackupGoesOnlyToARegularFile` |
| A history with two `data` keys imports only the last | [fixed](history-field-twice.md) | `TestAHistoryWithAFieldTwiceIsRefused` |
| SQLite needs `synchronous=EXTRA` | fixed with [L4](L4.md) | `TestSQLiteSyncsTheRemovalOfItsJournal` |
| `Log.branch` holds unchecked entries without bound | [C17](C17.md), fixed | `TestAPoolCannotFillTheMemoryWithTheEntriesBeforeATakeover` |
| Over 65,536 holds make a log's notes unreadable | [C18](C18.md), fixed | `TestTheWitnessesLetOnlySoManyMandatesWait` |
| No command removes a dropped pool's shares, seats and peers | true, and no promise breaks | By reading. `serve --stop` says that those validators keep running, and to erase their shares unasked could lose a key. They take no more than [the capacity allows](C10.md). To be rid of them, [have the pool replace you first](../../docs/operator.md). If it will not, `splitkey record --capacity` makes room for other pools, or those can move their seats to a new operator. What stays in the vault even then is [C15](C15.md) and [C29](C29.md) |
| Twelve latecomers can grind their keys to be all of a pool's relays | [M30](M30.md), fixed | `TestLatecomersCannotBeAllOfAPoolsRelays` |
| Whoever knows a pool's id can fill a hidden operator's downlink | [M31](M31.md), fixed | `TestReadersCannotFillAHiddenOperatorsDownlink` |
| One peer's false losses triple our datagrams | [C21](C21.md), fixed | `TestOnePeersFalseLossesCostNoOtherPeerACopy` |
| 2,048 idle connections block an invitation | [M33](M33.md), fixed | `TestIdleConnectionsKeepNoInvitedOperatorOut` |
| A pool can scan an operator's own network through `Probe` | [T16](T16.md), fixed; by timing it is [T17](T17.md), open | `TestAProbeTellsNothingOfAnAddressWithNoOperator` |
| `publishEnvelope` would pass a nil envelope on | none | By reading. It runs only for a decided self-built outline, whose payload pays the pool's fee recipient, and `Policy.Check` refuses a zero one. The outline of a bulk with no envelope has a zero recipient, so `bulkStore.behind` never gives such a bulk for it |
| An imported key's first builder registration is dated up to 16 epochs back | [W41](W41.md), fixed | `TestAnImportedKeysRegistrationIsDatedAfterItsEarlierClient` |
| Under Gloas, a reshuffle just before a proposal loses it | [M41](M41.md), fixed | `TestAReshuffleJustBeforeAGloasProposalDoesNotLoseIt` |
| `askAgain` ignores its context, so an immediate stop takes 2 s | [W42](W42.md), fixed | `TestAStopEndsTheWaitForSecondAnswers` |
| `completeDial` verifies every forged acceptance | [C20](C20.md), fixed | `TestForgedAcceptancesUseUpOnlyTheirRelaysAllowance` |
| A snapshot of over 7 s sleeps through its clock's correction | [M36](M36.md), fixed | `TestTheAlarmRingsOnTimeOrSoonAfterTheWallClockIsSet` |
| A link's holder can hand in another operator's older record | [W38](W38.md), fixed | `TestAnInvitationKeepsAnOperatorsLaterRecord` |
| `backup` fails from a read-only folder | fixed with [L1](L1.md) | `TestABackupIsMadeThoughItCannotBeNoted` |
| One pool's odd gas limit may spoil every pool's registrations | [M40](M40.md), fixed | `TestOnePoolsGasLimitSpoilsNoOtherPoolsRegistration` |
| An operator whose outgoing frames are all dropped says "ready" | [W39](W39.md), fixed | `TestEachFaultShowsInEachView` |
| A port that shuts is noticed only after ten minutes | [M32](M32.md), fixed | `TestAPortThatShutsIsNoticedOnceALinkFails` |

## Later leads

| Lead | Verdict | Evidence |
|---|---|---|
| The help of `--without` does not say that it gives the guardian's word | True, and mended | It now says so |
| A member that lacks a share and is there on and off escapes `absent` | [W36](W36.md), fixed | `TestAMissingShareExplainsNoAbsenceFromAnotherValidator` |
| Two pools importing one key | [S53](S53.md) and [S54](S54.md), fixed | `TestAnOperatorRefusesAKeyThatAnotherOfItsPoolsHas` |
| `no_agreement` shows during ordinary handovers of a mending | Not seen in one, nor in [the drawn runs](../evidence/drawn-verdicts.md). By reading it takes undecided attestations in two epochs with none decided between, first slots apart. It could outlast its committee by an epoch, which [W63](W63.md) ends | `TestNoMemberClaimsASetbackWhileADeadOneIsReplaced`, and a row of `TestEachConcernShowsAloneAndEverywhere` |
| History 2,001,551 fails with two committees | [S26](S26.md), which the judge failed to excuse: [J9](J9.md), fixed | Traced by running |
| History 2,005,253 fails with a member that "was told" | The judge's mistake: [J9](J9.md), fixed | Traced by running |
| Seed 109 of [the drawn verdicts](../evidence/drawn-verdicts.md) fails with "can sign" | The verdict is true: [J10](J10.md), fixed | The same members landed other votes in each of those epochs |
| A repeat of a block came 174 ms late in [the eighth check](../evidence/eighth-check.md) | [W100](W100.md), fixed as far as it can be | `TestARequestIsRepeatedOnlyUntilTheDeadline` |
| `splitkey run` exits on a full disk | True, and no promise breaks | Run on a full tmpfs. It exits 1 and names the file and the cause, and `doctor` fails too (P58). It could sign nothing from that disk (P2), and without `run/status.json` no command could reach it. Once there was room, it started, and signed beside a dead member. The unit in `deploy/` tries again every 5 s without end, which was read and not run. An operator that runs already stays up. A second tester repeated the start, `doctor` and the recovery, and agrees |
| `status --json` exits 0 while `NOT READY` | [W101](W101.md), fixed. Plain `status` did so too | `TestTheStatusFailsWhileNothingIsSignedThoughNoMemberFails` |
| `verify` passes a changed `network_name` | [W102](W102.md), fixed | `TestAnEntryNamesNoOtherChainThanItsOwn` |
| `verify` passes a changed `owner_proof` of a generated key | True, and no bug | By reading. Only an import's first certificate has such a proof, and there it is checked. Elsewhere nothing reads the field, `verify` prints nothing from it, and the pool blanks it when it reads its store. No signature covers it, so to refuse it would let whoever passes a certificate on spoil an honest file. A second tester ran it on both keys of a file: the output was the same, and the verdict stands |
| A late kill of `pool create` leaves deposits that no output names | [W103](W103.md), fixed | `TestAPoolIsToldWhatItsCommandsLeave` |
| `backup` beside `password` silences `needs_backup` | [W104](W104.md), fixed | `TestABackupBesideAChangeOfThePasswordDoesNotCount` |
| The eighth check's twin and old disks landed 82.97% of the possible duties | [M14](M14.md), and once [M15](M15.md) | The same build and seed, run again, landed 737 of 887. By the audit, 149 misses had over f members faulty or recovering, and one followed the reshuffle. 102 came after restarts and a pause without finality, 17 after a pause over an epoch's edge, 16 after all clocks were wrong over one, and 14 after four restarts from old disks at one. In each of those slots honest members logged `fenced`, but for one after the reshuffle, where they refused. All were attestations |

One more was only read. On an overloaded machine the pool's page said for a second at a time that most validators cannot sign, while every attestation landed, and most sync contributions of those slots were lost.
A member that answers the pool late cannot cause that, since it counts as unknown. Members must say themselves that they cannot sign. The flashes came once in each slot of 3 s, which fits `nodesHang`: no node had told the time 2 s into the slot.
Nothing is signed until one has, so that word would have been true when it was given. The page's findings were not recorded, so this is not shown.

## The last leads

These were not run, unless the verdict says so.

| Lead | Verdict |
|---|---|
| The first block of Gloas is lost if that fork follows Electra directly | Seen in [the ninth check](../evidence/ninth-check.md). Before Fulu no node knows the next epoch's proposers, so no preferences can be signed. Ethereum has Fulu between, and with it the block landed |
| A witness that starts over four times in a row is answered only once a minute | Seen there too. It is the price of [S7](S7.md), and counts as the restart of [M46](M46.md) meanwhile |
| `status --can-stop` says yes while over f fellows are away | Fixed: [M3600](M3600.md) |
| A partly failed `exit --save` advises the same command, which refuses the file | No bug: that refusal says to name another file, and keeps the exits |
| `splitkey_beacon_node_healthy` is 1 for a stuck node that says it is in sync | By reading, true. `splitkey_beacon_node_head_slot` shows it |
| `pool status` exits 0 beside validators that a takeover has dropped | Seen. It lists the dropped entries and the cure, and judges only the log's validators |
| Under Gloas, a node restarts after the last preferences were sent. A restarted node is not told of aggregators again | Not run. By reading, each costs what that node's member alone would have brought |
| A refusal of over 16 KiB gets round [W83](W83.md) | True, and fixed |
| `pool refresh` beside an open second import has "nothing to refresh". A new policy hides all dropped ones from the status. `pool sign` shows [S114](S114.md)'s repeated order as "0 new members". `pool stop` leaves its note in a read-only folder | Not settled |
| `status --can-stop` counts on a fellow that has an open handover, whose disk has just filled, or whose node has been stuck for under an epoch. A sole relay gets a yes between a caller's new line and its next ping | The stuck node is [M3602](M3602.md). The rest is by reading. Seven tries at the first did not bring it about. Not settled |
| History 289 fails with "the log decides nothing", also at `b9439d7c` | Run. Two witnesses have lost their files, and the command advises `pool gone`. Only the full histories follow that advice. With it, this one passed 3 runs of 3 |

## Leads to a slashing at v0.3.0

Outside testers had left these untried. Each ran once on real processes, at 386dfc08 or later. The scripts are in [leads-migration](../evidence/cases/leads-migration/) at `9c2a9575`.

| Lead | Script | Verdict |
|---|---|---|
| Restored witnesses, or a takeover, hide a stop | `unmigrated-restore-after-stop`, `takeover-hides-stop` | Held: the restored members sign nothing |
| They hide a first import, and the key is imported again | `restore-hides-import`, `takeover-hides-import` | Held: the first members wait, and the migration halts the keys |
| The old disks know the new members, and most operators are dead | `unmigrated-restore-among-the-dead` | Held |
| Witnesses that have missed a takeover answer restored members | `witnesses-missed-a-takeover`, and `standing-hides-a-takeover` in `fixes-start` | Held for upgraded members. **Showed** for those on v0.2.0: [S1302](S1302.md), fixed |
| A halted key's members run v0.2.0 | the marked test in `e2e/oldholders_test.go` | **Shows**: [S545](S545.md), open. The command waits for those that answer |
| `pool stop` in a second pool exports a history for an unclaimed import | `second-pool-stops-an-old-import` | Had shown: [S543](S543.md), fixed. It holds now |
| `pool vouch`, and no finality | `pool-vouch-beside-restored-members` | Held. Only the restored members' execution node lacked finality, so a chain that does not finalise is still untried |
| A vouch beside an execution node that is stuck before the opening | `vouch-beside-a-stuck-node` | **Showed**: [S1303](S1303.md), fixed |
| An old reading of another pool's log admits a second import | `old-reading-admits-second-import` | Held: all four members refuse, even with `--risk-slashing`. They had restarted on their old copies |
| A pool on v0.2.0 imports a claimed key | `old-pool-imports-a-claimed-key` | **Shows** if the first members are down during its doppelganger check: 4 of 4 keys were slashed. v0.2.0 reads no claim, which is the cause of S545. It counts as another client |
| A snapshot repeats deposits that are still in the queue, or through `pool resume` | `snapshot-repeats-queued-deposits` | Held. A job of the API is still untried |
| What the thief of a revoked hot key can spoil after the migration | `revoked-hot-key-after-the-migration` | Held: none of its commands adds an entry |
