# S18: members in doubt about a takeover hand over, and their new shares sign beside the dropped successors

**Status.** Fixed. Before the fix of [S1](S1.md), the same members signed with no takeover and no refresh.

**How it showed.** Eight validators moved to the four witnesses. The pool and the former members went back to old folders, while those four were away.
The members were not cleared, and signed nothing. The guardian took over, and ran `pool refresh`, as their status advised. Once the four were back, six validators were slashed. Nobody lied, and no witness had lost an entry.

**Cause.** A member need not be cleared to hand over, and the new share was dealt after the takeover, so it is in no doubt. The pool's gate knows only the dropped entries of those who answer.
To all who run, this looks just like a pool whose witnesses are dead and whose members have restarted. There the refresh is the way out.

**Fix.** A first fix refused while members showed as fenced. That missed validators with no duty, ended with a retirement, and let the standing rule by.
Now [the gate](../decisions/takeover-gate.md#unseen-entries) asks for evidence. While entries may be unseen, a key from before the takeover is moved, stopped or put under a standing rule only if 2f + 1 members say that they are cleared and have no signing limit. The mender asks again.
Otherwise it takes `--risk-slashing`, which names the keys.

**Cost.** After the loss of the witnesses, a committee of which over f members are uncleared, silent or on v0.1.0 moves only after their vouches, or with the flag. A command that would move such a key with others orders nothing. A holding has one more optional field.

**Tests.** `TestAKeyGetsNoSecondListOfSuccessorsAfterATakeover`, `TestARefreshEndsNoDoubtAboutWhatATakeoverHasDropped`, `TestAPoolThatHasLostItsWitnessesGoesOn`, `evidence_test.go` in `internal/pool/coordinator`, two mutants, and `unseen.pml`.

**Attacked.** By running: the loss of the dropped entries after a key had come back got round the fix ([S32](S32.md)). With real processes, its first case was refused and nothing was slashed; and a refresh after the loss of two witnesses was refused, and went through with the file of keys.
By reading: a member that has lost its limit is cleared neither by the new witnesses nor by its fellows. A vouch clears it, also the pool's, and so opens the gate.
