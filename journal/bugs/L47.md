# L47: `pool resume` carried out a stop that a noted takeover had closed, and the shares were erased

**Status.** Fixed. It was a way round the fix of [S31](S31.md), and S31's open part holds for stops too.

**How it showed.** A stop was open. The witnesses, which were the key's members, went away, and a takeover closed the stop. So the owner was free to destroy the keystore.
They came back while all who knew of the takeover were away, and the store went back to before it. The folder and the guardian had their notes.
`pool resume`, which needs no keystore, carried the stop out, and the members erased their shares.

**Cause.** The check before a dealing left stops out, since they need no evidence. That also skipped the question of a later takeover.

**Fix.** An open stop is held to the notes like any other open move.

**Cost.** It waits, as those do, while over f witnesses of a noted and later takeover are away.

**Tests.** `TestAStopThatANotedTakeoverHasClosedIsNotCarriedOut`, which failed first.

**Attacked**, by reading only. A stop that some members have begun now waits too, with its shares kept. A takeover, or setting the note aside, ends that.
By running, witnesses that had lost their logs got round it ([L54](L54.md)).
