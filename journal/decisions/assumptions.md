# Bugs that no program can fix become stated assumptions

**Problem.** Twelve marked bugs could slash a validator or lose a copy, and each was said to be beyond any program. A list of bugs that can never get shorter hides those that can. But an argument that nothing can be done is easy to believe too soon.

**Decision.** A second reader, a model that wrote none of the arguments, looked for a fix of each. A bug with a fix is fixed, or stays marked. Only the others become [assumptions](../../docs/safety.md#assumptions).

**This fixes nothing.** Each way to be slashed that has a section here is just as open as before. It has left the known issues, and its marked test has given way to one that passes.

Each argument names two worlds. A member has the same inputs in both. It must sign in the first, or a promise of duties breaks, and that signature slashes in the second.
The new test builds both worlds, compares what the member can see, and shows that it signs in both. It also shows the nearest case that a defence does stop. A test that passes proves no impossibility: it pins the edge, and the argument carries the rest.

## Those that have a fix

| Bug | What the argument missed | Now |
|---|---|---|
| [L964](../bugs/L964.md) | No program controls the copier, but a layout in which nothing moves towards the end serves every earlier size | [Fixed](vault-by-age.md) |
| [S1891](../bugs/S1891.md) | The harm is a spec that changes, and a pool's cannot | Fixed where the pool's definition has a genesis time. Otherwise the peers' clocks now show it, and the rest is S1343 |
| [S1343](../bugs/S1343.md), for one member alone | Its peers' clocks show the truth, and were asked only before a new plan | [Fixed](peer-clocks.md#found-plans-blocks-and-leaves) |
| [S1890](../bugs/S1890.md) | A member need not learn that its claim is taken, if it must keep learning that it is not | Fixed in [another way](no-override.md) |

## A TPM goes only forwards

[S1887](../bugs/S1887.md). **Worlds.** A machine was off since it stamped its TPM. Or it has planned since, and its disk and TPM are put back.

**Check.** The TPM's own counters and clock are a part of its state, so they go back too. Peers could tell, but a TPM is there for the start at which 2f + 1 of them cannot: to wait for them is to have no TPM. The argument holds.

**Defences.** No TPM is used unless a person asks for it, and one in a virtual machine is refused. A disk or a TPM that goes back alone proves nothing.

**Test.** `TestATPMThatIsRolledBackWithItsDiskLooksLikeOneThatWasOff` compares the store and the cell byte for byte.

## An imported key runs nowhere else

[S1889](../bugs/S1889.md). **Worlds.** The old client is gone. Or it is silent through the check, and votes in the committee's first epoch.

**Check.** Both votes can be made in one slot, before either shows anywhere. A longer check only moves that slot. To stop at a foreign vote later would save a key only if the two had by luck signed the same so far, and the chain does not say whose a vote is. Nothing but an exit takes a BLS key from its keystore. The argument holds.

**Defences.** The check cannot be turned off. An import needs a history or `--no-history`, and a claim keeps the key out of a second pool.

**Test.** `TestAClientThatResumesAfterTheCheckLooksLikeOneThatIsGone`: in both worlds, every answer on liveness that a member gets before it signs is "no". A vote in either epoch of the check stops all four.

## A first import has the whole history

[S1341](../bugs/S1341.md). **Worlds.** No second import ever begins. Or one with a fuller history has landed in a block that the members' execution nodes have not shown.

**Check.** Since the log is [proved against the beacon node](state-proofs.md), a member can tell that its execution node is stuck, which it could not when the argument was made. So we looked again at a rule that signs only on a log of the last slot. It would turn the marked test green, and fix nothing: let the second import come one epoch later, and the same vote is made with every node healthy.
What slashes is the first history, which allowed that vote. The rule would also stop every imported key whenever two of its members' execution nodes are down. The argument holds.

**Defences.** A member that reads the switch keeps its history, also after a restore. The check does not pass while a later import is ordered. The second command fails until the members have stopped, and says that the key may have signed.

**Test.** `TestASecondImportThatNoNodeShowsLooksLikeNone` runs whole operators through both worlds, and compares their logs' lengths, their shares' watermarks and their first vote. The keys differ between two runs, so it compares no bytes.
The defences have `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory` and `TestASecondImportIsNotDoneWhileMembersSignUnderItsHistory`.

## No program from before the migration runs

[S545](../bugs/S545.md). **Worlds.** Three images of v0.2.0 start after a power cut, and nobody else answers. Or they start after the migration and a move.

**Check.** That program is released, so a fix must reach it through an input. Its disk is the image, its peers are down, and it reads no contract. That leaves its beacon node, which tells it of a key only whether it is active: an exit would stop it, and ends the validator.
A resharing does not help, since any threshold of old shares is the key for ever. The argument holds.

**Defences.** One upgraded operator that answers stops the images, which is why the link's version stays at 11. `pool migrate` waits until every operator is upgraded or called gone.

**Tests.** `TestScriptAPoolsImagesThatNobodyAnswersTakeItsMigrationForAPowerCut` starts the same images of the real v0.2.0 in both worlds. In `TestScriptImagesOfTheSecondReleaseSignNothingOnceThePoolMigrates` one operator answers them.
`TestScriptAPoolsHaltStopsAllButHoldersOnTheSecondRelease` has the holders that never upgrade.

## At most f members lie or run twice

[S1886](../bugs/S1886.md). **Worlds.** A member's fellow is dead, and two honest ones agree with it. Or that fellow is cut off, and the two say something else to it. For a copy: the original is dead, or it runs where the copy cannot hear it.

**Check.** Liars that hold f + 1 shares need only f more for each of two signatures, and the honest members are 2f. A higher threshold bears more liars and fewer dead members, so it moves the bound and keeps it. A lease from the peers would stop a copy beside honest peers, but it is the liar's lease that both copies need, and a liar gives two. The argument holds.
An operator also counts as running for two seconds after its death. The bug's file has a rule that might drop those two seconds, which nobody has run.

**Defences.** A folder is locked. A peer that is linked to two processes reports that, which counts as a start and ends the keeper's proof. A committee of 7 bears two.

**Tests.** `TestACopyWhoseOriginalRunsUnheardLooksLikeItsSuccessor` compares the two copies' disks and clocks. `TestItTakesTwoLiarsOfFourToGetAValidatorSlashed` shows the edge on whole operators, and compares no inputs.

## A vouch is true

The rest of [S1345](../bugs/S1345.md), and [S1888](../bugs/S1888.md). **Worlds.** A member was off, and nothing finalises. Or it has voted with a high source, is restored, and its node's source has fallen. Both get a vouch.

**Check.** This is the one assumption that we could drop, by deleting both commands. Then f + 1 reboots without finality would stop a validator until finality returns, which is while it leaks stake and the chain needs its votes. Any rule that ends that wait signs in both worlds, so we keep the one that waits for a person.
The bug's file names a narrowing: refuse while f + 1 others report a higher source. It would stop no attack. The low vote needs 2f + 1 signers, who all report the low source, and that leaves f. In a true lock-out, f + 1 others can well report a high one. So it is not built.

**Defences.** Nothing vouches by itself. A vouch gives no epoch and no pass of the start check. It is refused for an emptied store, and a person's also beside a due switch. It never goes under a source that the disk shows.

**Test.** `TestARestoredDiskThatIsVouchedForLooksLikeOneThatWasOff`, for both commands, compares the disks byte for byte, and the clocks.

## One of each member's clocks is right

A part of [S1343](../bugs/S1343.md). **Worlds.** A member restarts in slot 48. Or it has voted in slot 55, and is restored with its clock, its node's and those of 2f peers all back in slot 48. The last peer is dead or cut off.

**Check.** The chain's blocks would show the time, but a node that has gone back too has none. Nothing else that a member hears is newer than its clocks, and to wait for the last peer breaks the promise of duties. The argument holds for that many wrong clocks.
It does not hold for one member that is behind alone. [The peers' clocks](peer-clocks.md) stop its plans, votes, blocks and leaves.

**Defences.** Every node's clock has a veto, a block from the future counts as a start, and a plan, a vote, a block and a leaf need 2f peers' clocks.

**Test.** `TestARestoreWithEveryClockBehindLooksLikeAnEarlierStart` compares the disks byte for byte, and the clocks.

## No memory is rolled back

[S1344](../bugs/S1344.md). **Worlds.** A process gets no processor for 800 ms. Or it runs on and votes, and is then resumed from 800 ms before, with the host's clocks.

**Check.** Whatever tells them apart must lie outside the snapshot. A peer would do, but only the liar and one cut-off member have heard the first run. Some hypervisors count resumptions for their guests. To read that before each signature would close the gap on those hosts alone, and we have none on which to try it. The argument holds.

**Defences.** A stall of over a second, a jump of any clock and a block from the future each count as a start. To count the loss of all links too was tried, and is not cheap: the bug's file has the numbers.

**Test.** `TestAYoungSnapshotLooksLikeADelay`. The rig cannot copy a process, so there the two worlds are alike nearly by construction. What it pins is the edge: 800 ms passes, and 1,200 ms is a start.
