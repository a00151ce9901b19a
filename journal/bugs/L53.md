# L53: `pool resume` carried out a logged stop that a noted takeover had dropped, and the shares were erased

**Status.** Fixed. It was a way round the fix of [L47](L47.md), and the open part of [S31](S31.md) holds for it too.

**How it showed.** As in L47, but the first command had logged the stop's sharing before it died. The takeover did not have that entry, and closed the stop. `pool resume` on the old witnesses then had the members hand over, and they erased their shares.

**Cause.** Only a job with an open move was held to the notes of takeovers. A logged stop has none.

**Fix.** Every stop is held to them.

**Cost.** A logged stop waits, with its shares kept, while over f witnesses of a noted and later takeover are away.

**Tests.** `TestALoggedStopThatANotedTakeoverHasDroppedIsNotCarriedOut`, which failed first.
It shows that all four keep their shares. A second reader has added that none has a limit, and that the key signs an exit once the takeover's log is back.

**Attacked**, by running. A second takeover got round it ([L55](L55.md), [S100](S100.md)).
