# W6: `pool policy` hides the policy in force, and can succeed without acting

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With two changes scheduled, `pool policy` did not show where the fees went. `--fee-recipient X` ordered nothing if X was due in 99,000 epochs, and `--gas-limit` alone brought X forward.

**Cause.** The command went by the last policies of the log, and not by those of the epoch.

**Fix.** It prints the present epoch, the policy in force, and each that is due. A change applies to the policy of its first epoch and to each later one, so what the flags do not name keeps its schedule.

**Cost.** A change takes one more mandate for each scheduled one. The first ends the schedule and the others bring it back.

**Tests.** `TestAChangeOfPolicyLeavesTheRestOnItsSchedule`, and the script `policy-in-force-is-hidden.sh`.

**Attacked.** The fix could lose a scheduled fee recipient, and say nothing. If another copy got any mandate in after the first of the series, the command drafted again from the ended schedule, and succeeded. So did the same command after a crash there.
The folder now keeps the series in `unfinished-policy/` until it is whole. `pool policy` shows what is owed, and the next change brings it back. If the policy has been changed elsewhere meanwhile, that change fails once, and names what was lost.
Another folder does not know what is owed. `TestAChangeOfPolicyThatIsCutShortLosesNoSchedule` and `TestAChangeOfPolicyThatARivalsCutsShortSaysSo` failed first. `TestAnOverduePolicyThatIsOwedComesBeforeALaterChange` came with the fix.

**Attacked again.** The folder's series was believed if each mandate had the guardian's signature. So whoever could write the folder could put an abandoned, signed policy behind the one in force, and the next change of the graffiti signed its fee recipient anew, and said nothing.
A series now counts only if each mandate names the one before. `TestAPlantedSeriesBringsNoAbandonedPolicyBack` failed first.
By reading: only `pool policy` tells of what is owed, and `pool apply` of a policy that was drafted in another folder forgets it without a word.

**Attacked a third time.** That last fix is not enough. Any mandate that is drafted after a policy names it, so the two follow each other without being a series.
The trial was `TestAPlantedSeriesBringsNoAbandonedPolicyBack`, with the abandoned policy signed after the other was in force, and then overtaken by other mandates.
`pool apply` refused the abandoned one. Once it was planted, a change of the graffiti signed its fee recipient anew, with no error. c99aaf23 kept no such series. Nothing is slashable.
A policy now comes back only if the log had one scheduled for that epoch before the series began, and only with that one's fee recipient or the change's. `TestAPlantedDraftThatFollowsThePolicyInForceIsNotBroughtBack` failed first.
The cost: if the change that brings a schedule back is cut short too, the next one can fail once, and names what to order again. The other fields of a policy are not held against the log.

**Attacked a fourth time.** A way was still open, because the log cannot tell a schedule that was called off from one that a series has yet to bring back: in a trial, a policy was scheduled for epoch 60 and called off by one for epoch 50, and then a draft for epoch 60 was signed and abandoned.
Once that draft was planted behind the policy in force, a change of the graffiti signed its gas limit anew with no error, and its fee recipient too, which has to be the one that was called off or the one in force.
An honest change that was cut short twice lost its schedule, but the next one failed and named it; a policy does not wait for the guardian's delay, by reading, and takeovers were not tried.

**The design changed.** The log cannot tell a series from a plant, so that rule is gone again, and its cost with it. A series' file is now named by an HMAC of its mandates under the hot key.
Any other file brings nothing back: the next change fails once, and names what it held. So does a true series after a change of the hot key. `TestAPlantedDraftForAnEpochThatWasCalledOffIsNotBroughtBack` failed first.

**Attacked a fifth time.** The planted drafts no longer come back, but a true series keeps its name for good: a copy that was put back after its schedule had been called off, by a change from the same first epoch, had the called-off fee recipient signed anew with no error (`TestASeriesThatIsPutBackBringsNoCalledOffPolicyBack`), because `OwedPolicies` compared the log's last policy by value, and did not ask which mandate set it.
Applying a policy that was drafted without the owed schedule forgets that schedule, also with no error (`TestApplyingAPolicyForgetsNoOwedScheduleSilently`).
The first is fixed: a series counts only while the log's last policy mandate is its own. Nobody has attacked that. For the second, see below.
By reading, deleting the file loses the schedule silently too, and no command is blocked for good, since a file that cannot be read is named for removal.

**The rest is fixed.** `enact` forgets only a series of which its mandates order every owed epoch. Any other stays: `pool apply` and `pool policy` name what is owed, and the next change in this folder fails once, and names it again.
That also happens if a draft of this folder has merged or moved an owed policy. Whoever deletes `unfinished-policy/` gives up the only record of what is owed.
`enact` also dropped the errors of sending the log. A command now warns of each operator that had answered it, and did not take its mandate. `TestACommandNamesWhomItsMandateHasNotReached` came with that.

**Attacked a sixth time.** Of two unfinished series, the first was forgotten without a word: [W37](W37.md).
