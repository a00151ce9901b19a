# S31: witnesses that have missed a takeover go on with a folder from before it, and a key is imported twice

**Status.** Open. By reading, c99aaf23 had this too.

**How it showed.** The witnesses were away, the guardian took over, and a key was imported. Then all who knew of the takeover were away, the first witnesses came back, and the pool's folder went back to before the takeover.
`pool import` gave the key a second committee, with no warning. Nobody lied, and no operator had lost a file.

**Cause.** A takeover needs no word of the old witnesses, so the two sets need share no operator. [The gate](../decisions/takeover-gate.md#unseen-entries) knows only the takeovers of the log that it reads.

**Fix.** None. The command, its folder and all who answer see just the same if there was no takeover, and the other operators are only down.
Any three operators can endorse a takeover, and one of those may lie. So only an import that waits for all operators but one would close it, which a large pool could never run.
A lead: the guardian has signed the takeover, so its key file could remember that, and sign nothing for a log that lacks it. That fails if the guardian's file is as old as the folder.

**Cost.** None so far.

**Tests.** `TestWitnessesThatHaveMissedATakeoverLetNoSecondCommitteeIn` (`internal/pool/coordinator`), which is marked as expected to fail. It shows the two committees, and runs no chain.
