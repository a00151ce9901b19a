# S18: members in doubt about a takeover hand over, and their new shares sign beside the dropped successors

**Status.** Open. Before the fix of [S1](S1.md), the same members signed with no takeover and no refresh.

**How it showed.** Eight validators moved to the four witnesses. The pool and the former members went back to old folders, while those four were away.
The members were not cleared, and signed nothing. The guardian took over, and ran `pool refresh`, as their status advised. Once the four were back, six validators were slashed. Nobody lied, and no witness had lost an entry.

**Cause.** A member need not be cleared to hand over, and the new share was dealt after the takeover, so it is in no doubt. The pool's gate knows only the dropped entries of those who answer.
To all who run, this looks just like a pool whose witnesses are dead and whose members have restarted. There the refresh is the way out.

**Fix.** None yet. The status and the runbook now say when the refresh is safe, which is no fix.
A lead: after a takeover that fewer than 2f + 1 of the former witnesses have endorsed, a member with no limit hands an earlier generation over only once it is cleared.
On paper that strands keys. Nothing clears a member that has lost its share, or whose validator the chain does not know yet, and a vouch is refused after an emptied store.
So it needs a way out on the guardian's word, with the risk spelt out, and a second list of members in `model/clearing/lineage.go`.

**Cost.** None so far.

**Tests.** `TestARefreshEndsNoDoubtAboutWhatATakeoverHasDropped`, which is marked as expected to fail.
