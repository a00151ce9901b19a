# S31: witnesses that have missed a takeover go on with a folder from before it, and a key is imported twice

**Status.** Open in part. It is fixed where a guardian key that signs has the note of its takeover. By reading, c99aaf23 had this too.

**How it showed.** The witnesses were away, the guardian took over, and a key was imported. Then all who knew of the takeover were away, the first witnesses came back, and the pool's folder went back to before the takeover.
`pool import` gave the key a second committee, with no warning. Nobody lied, and no operator had lost a file.

**Cause.** A takeover needs no word of the old witnesses, so the two sets need share no operator. [The gate](../decisions/takeover-gate.md#unseen-entries) knows only the takeovers of the log that it reads.

**Fix.** Only the guardian takes part in both branches. So a takeover is noted in a file beside each key that signs it, before the signature. The key's own file is never rewritten.

- If the note is later than the log's last takeover, a command drafts no mandate that gives seats until 2f + 1 of that takeover's witnesses answer with the same log.
- If the log's takeover is the later one, those witnesses count among the gate's unheard. Without that, a second takeover from the old folder hid the first.
- `pool sign` has no network. It refuses such a draft unless that lists each noted takeover.

**Cost.** A takeover needs a writable folder at the guardian's key. The note of one that was never finished stays, and a person must remove it: at a guardian that is offline, or once over f of its witnesses have left.
After a takeover, `pool sign` refuses a draft of an earlier release that gives seats.

**What is left.** The guardian's key is from a backup too, or is a later key, or signed its takeover with an earlier release; or the keys that sign now are others than those that signed then.
The command, its files and all who answer then see just the same as if there was no takeover, and the other operators were only down.
Any three operators can endorse a takeover, and one of those may lie. So only an import that waits for all operators but one would close it, which a large pool could never run.
`pool apply --dropped` with the guardian at hand, and the mender, do not ask for a later takeover.

**Tests.** `TestWitnessesThatHaveMissedATakeoverLetNoSecondCommitteeIn` and the others of `coordinator/unknowntakeover_test.go`, and `TestAnOfflineGuardianRemembersItsTakeoversAndSeesRiskedKeys`.
`TestAGuardianThatHasForgottenItsTakeoverLetsNoSecondCommitteeIn` shows what is left, and is marked as expected to fail. These show the two committees, and run no chain.

**Attacked.** By running: the note named its witnesses by id alone, so other operators could answer for them. That was [S50](S50.md).
By reading: an offline guardian also refuses for good after a takeover that was finished and then dropped by a later one. No new draft can list it, although the error asks for one, so a person must remove its note.
