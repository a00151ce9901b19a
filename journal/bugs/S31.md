# S31: witnesses that have missed a takeover go on with a folder from before it, and a key is imported twice

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). There are no takeovers, and an old folder reads the same lane as a new one. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.

**How it showed.** The witnesses were away, the guardian took over, and a key was imported. Then all who knew of the takeover were away, the first witnesses came back, and the pool's folder went back to before the takeover.
`pool import` gave the key a second committee, with no warning. Nobody lied, and no operator had lost a file.

**Cause.** A takeover needs no word of the old witnesses, so the two sets need share no operator. [The gate](../decisions/takeover-gate.md#unseen-entries) knows only the takeovers of the log that it reads.

**Fix.** A takeover is noted in a file beside each key that signs it, before the signature, since only the guardian takes part in both branches. The key's own file is never rewritten.
A folder also notes each takeover that it follows, in `takeovers/`. So it does with a later one that any operator shows with the guardian's signature, even if the log cannot follow that.

- If a note is later than the log's last takeover, nothing gives seats until 2f + 1 of that takeover's witnesses answer with the same log. That holds for drafts, for `pool apply --dropped`, for the dealing of an open move, for an open stop ([L47](L47.md)), and for the mender.
- If the log's takeover is the later one, those witnesses count among the gate's unheard. Without that, a second takeover from the old folder hid the first.
- Every command asks each operator that is admitted or has a seat. An import asks the retired ones too: the old folder may have retired all who know, for being away.
- `pool sign` has no network. It refuses such a draft unless the drafter's gate knew each takeover that its key has noted. A person can copy a note into the folder for that.

**Cost.** A takeover needs a writable folder at the guardian's key. Once over f witnesses of one that was never finished have left, a person must set its note aside.
After a takeover, `pool sign` refuses a draft of an earlier release that gives seats. An import waits one timeout if a retired operator is dead.

**What is left.** The whole folder is from before the takeover, and every operator that knows of it is silent or lies. And no guardian key with the note is at hand:
it is from a backup too, or has no note of its own and was never at hand for a command that knew of the takeover ([S98](S98.md)); or the command takes no guardian, as the mender and `pool resume` do not.

`noted.pml` has the twins. A command sees just the same if two operators are silent and the key was imported, as if two are silent and there was never a takeover.
Any three operators can endorse a takeover, and one may lie. So a rule that closes this refuses every import while any two operators are silent, retired ones included. A large pool could never import.
Nor does it reach witnesses whose admission the log lacks. The chain tells nothing either: a key that is imported has attested before, under its owner. Only the doppelganger check helps, while the first committee signs.

**Tests.** `coordinator/unknowntakeover_test.go` and `takeovernotes_test.go`, and `TestAnOfflineGuardianRemembersItsTakeoversAndSeesRiskedKeys`.
`TestAGuardianThatHasForgottenItsTakeoverLetsNoSecondCommitteeIn` shows what is left, and is marked as expected to fail. These run no chain.

**Attacked.** The note named its witnesses by id alone ([S50](S50.md)). An offline guardian refused for good after a takeover that a later one had dropped, and its advice was false.
`pool apply --dropped`, `pool resume` and the mender asked for no later takeover. All of these are fixed.
A second attack ran four ways round with the takeover's witnesses in reach ([S76](S76.md)), and a liar that planted a note again and again ([M85](M85.md)). Those are fixed too, and so are [S96](S96.md) and [S97](S97.md). A mender works from its own folder after an ordinary takeover.
By reading: the hot key and the store cannot make a note, since that takes the guardian's signature or a file in the folder. A thief of the guardian, with one operator, adds one note for each reading of the log, until that guardian is replaced.
The twins hold only while those who know are silent, which is why S76 could be closed.
