# S18: members in doubt about a takeover hand over, and their new shares sign beside the dropped successors

**Status.** Open in part: the commands now refuse the case that showed it. Before the fix of [S1](S1.md), the same members signed with no takeover and no refresh. By reading, c99aaf23 had this too: its gate asked neither whether members wait nor which witnesses are silent.

**How it showed.** Eight validators moved to the four witnesses. The pool and the former members went back to old folders, while those four were away.
The members were not cleared, and signed nothing. The guardian took over, and ran `pool refresh`, as their status advised. Once the four were back, six validators were slashed. Nobody lied, and no witness had lost an entry.

**Cause.** A member need not be cleared to hand over, and the new share was dealt after the takeover, so it is in no doubt. The pool's gate knows only the dropped entries of those who answer.
To all who run, this looks just like a pool whose witnesses are dead and whose members have restarted. There the refresh is the way out.

**Fix.** The gate's fourth rule: while over f witnesses from before a takeover neither answer nor are retired, no key is reshared of which some members wait, and over f wait or are silent. Like the third rule, it is not in the model.
The takeover's warning, the status and the runbook name the risk. With real processes, the case that had slashed two of two validators was run once more: the refresh was refused, and none was slashed.

**What is left.** A member says that it waits only for a validator that attests in this epoch or the next, and only once its node has said so. A holding could say what `Guard.Cleared` says. Retiring the lost witnesses lifts the rule, and so does the `pool replace` that retires one. The standing rule does not pass the gate.
A lead: after a takeover that fewer than 2f + 1 of the former witnesses have endorsed, a member with no limit hands an earlier generation over only once it is cleared.
On paper that strands keys. Nothing clears a member that has lost its share, or whose validator the chain does not know yet, and a vouch is refused after an emptied store.
So it needs a way out on the guardian's word, with the risk spelt out, and a second list of members in `model/clearing/lineage.go`.

**Cost.** After a takeover for lost witnesses, a committee that waits ([M20](M20.md)) is refreshed only once those are retired. A command that would reshare such a key with others orders nothing.

**Tests.** `TestARefreshEndsNoDoubtAboutWhatATakeoverHasDropped`, `TestAKeyWhoseMembersWaitIsNotResharedWhileTheLostWitnessesAreSilent`, and a mutant.
`TestAKeyGetsNoSecondListOfSuccessorsAfterATakeover` shows what is left, and is marked as expected to fail.

**Attacked.** [A second reader](../evidence/key-life-second-review.md) found two ways round the fourth rule, which are closed: [S23](S23.md). `pool stop` is none, since it refuses while over f members wait.
