# S87: restored members handed a key over by an entry that a takeover had dropped

**Status.** Fixed. With no thief it came with the fix of [M45](M45.md). By reading, a thief of the hot key could bring it about before.

**How it showed.** In virtual time, all in one epoch. A move was logged, and its command died. The witnesses died, a takeover dropped the move unseen, and the members handed over to a second list.
They then went back to older disks, and reached only the first list, which had not heard of the takeover. They fetched the dropped entry there, and began that handover themselves.
Both new committees signed for both attestations and all four blocks of the next epoch. Nobody lied, and no witness had lost an entry.

**Cause.** The gate counts members that have followed the takeover, since those hand nothing over by a dropped entry. An old disk undoes that, and has lost the limit too.

**Fix.** Rule 12 of the key manager: a member hands over only once 2f + 1 witnesses have answered since its last start, whoever asks. By the assumption that the clearing makes, it then has the takeover.
A member that makes the request itself also reads its log anew after it has collected the proofs.

**Cost.** A member that has started and cannot reach 2f + 1 witnesses counts as a faulty one in a handover or a stop, even after a vouch. A request waits up to 3 s for their answers.

**Limits.** If over f of the old witnesses answer without the takeover, this is [S26](S26.md).

**Tests.** `TestRestoredMembersHandNothingOverByAnEntryThatATakeoverHasDropped` (`internal/lab/virtual`), and `dropped.go` of the model with its control.

**Attacked**, by reading only. It only refuses. No key is stranded for good: a takeover gives new witnesses to hear.
It shares the doppelganger check's test, so a member also waits while a second import of any key was locked at its start, until the next entry. An open resharing then needs `pool resume` again.
A second reader ran its history with the old witnesses back, and a command in the thief's place. The validators were slashed ([S100](S100.md)).
