# S128: a second import was called done while its history had no proof, and a rerun never gave it one

**Status.** Fixed by [the chain's log](../decisions/members-handover.md): a history is in its switch, which counts only with the key's proof. `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory` is unmarked. The rest of this page is about the witnesses' log, and the limits of [S126](S126.md).

**What stays open** is [S1341](S1341.md), now as a stated assumption. A second import dies at its switch, and three members start with nodes that stand before that block. They vote under the new history. To them that import never began, so no rule of theirs can tell.
It slashes only an owner whose first import lacked history, or whose old client signed on, and the manual forbids both. `TestAFirstImportsHistoryHoldsWhateverBecomesOfASecond` has the owner who follows it.
`TestASecondImportIsNotDoneWhileMembersSignUnderItsHistory` shows those votes, that a rerun fails and says that the key may sign, and that the votes end once the nodes move.

**Found by** a reader of that fix, and then shown by a test.

**How it showed.** Two of four members did not say that they read proofs during a second import with more history. The command logged its watermark with no proof, and succeeded.
A rerun with all of them back logged nothing. So members that went back to a backup could sign under that history, as in [S125](S125.md).

**Cause.** A proof came only with a new watermark, and no step looked at whether the history had one in the end.

**Fix.** As its last step, the command logs its watermark again with a proof if the history lacks one, and else fails (`coordinator/fullerproof.go`).
That also covers a watermark that an earlier build or a thief has logged. The failed import still gives the members its certificate, since to withhold that would guard less.
`UNPROVED_WILL_DO` of `imports.pml` finds the bug.

**Cost.** While over f of the key's members run v0.1.0, or the witnesses need the vote of one that does, an import that brings more history than an earlier one fails. So does one for whose proof a thief of the hot key has left no room.

**Still open.** The history has no proof if the import has failed so, or has died between its two entries, or if an earlier build has made it. Members that have ended the first check, and lack the second certificate, then sign under it. A rerun that succeeds ends that.
The case "the second import ends before its proof" of `TestMembersThatHadEndedAnEarlierCheckKeepALoggedHistory` is marked as expected to fail: they vote in epoch 1006, under a history up to 1039.


**A way round.** An import also succeeded with no proof if a witness was down and the log had a resharing of the key. That took [S129](S129.md)'s faults too: that resharing has reached no new member, and the first members are restored.
That is fixed: the last step asks for the proof whenever the job has a certificate of the first shares. The case "a witness is down at each import" of `TestMembersThatGetTheirCertificateLateKeepALoggedHistory` failed first. That change was not attacked.

**Tried.** To prove at once, whatever some witnesses say, was worse: the import then reached no member ([S126](S126.md)). Members could heed a watermark without a proof, but a thief of the hot key could then stop any imported key that signs ([M56](M56.md)). That was not built.

**Tests.** `TestAFullerImportIsNotDoneUntilItIsProved`, which fails without the fix. Tests of second imports with two members on an earlier build now expect that failure.
The last step hid the mutant `import-takes-a-thiefs-copy` from its test. It now has one in which the command dies before that step.

**Attacked** afterwards, with real processes. One way round was found, with real processes: once the log has a later generation, the last step neither proves nor fails. So with one witness down, in a pool with no proof yet, a second import succeeded without one (see S129). A second reader found the tests changed in 99cecae8 and 009f7ab4 as strict as before, and the new one fails under its mutant, which the old one does not.
