# Auto-replace unseats two operators within one pause, if the first was also the last one that it replaced
Kind: broken promise
Takes: an operator is replaced, returns, gets a new seat, and dies again after the pause; then another operator dies
Breaks: P64; `pool rule --help`: `--pause` is "the least time from one replaced operator to the next"
Seen: 2 of 2 runs, and a third failed in its set-up (see leads.md); control 0 of 1

The pause is 70 s. Dave is replaced, and some 80 s later he is replaced in a new committee. Carol is then replaced under 30 s after that. In the control Dave dies only the second time, and Carol keeps her seat. docs/safety.md names the pause as a limit that holds even against a thief of the hot key.

Cause: `State.mend` in internal/keys/poolstate/rule.go sets `BegunAt` only when the leaver differs from the last one. However long ago that was, a later replacement of the same operator begins no pause. Read.

Fix to try: begin a new pause if the same leaver's last one has run out. That changes the log's rules; the auto-replacer alone could keep the pause by the times of its records. A leaver whose seats cannot move must still not hold up the others for good.
