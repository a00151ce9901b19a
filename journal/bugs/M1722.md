# M1722: a reboot just after a new link counts as a move from long ago

**Status.** Fixed. [M1853](M1853.md) is what is left.

**Found by.** An outside tester, by reading. A test of the keepers' tokens then showed it.

**How it shows.** An operator moves. A day later a link comes up anew, and the machine reboots within 90 seconds. Beside a dead member, it then signs no vote for 90 seconds.

**Cause.** A peer kept the token from before the move for as long as each new keeper followed the last token within 90 seconds. Each new link renewed that last token, and the peer did not store when the move was.

**Fix.** A peer stores the time of the first token from the new place, and counts the 90 seconds from that. A token from any other place begins the count anew.

**Why that is safe.** A keeper is now unwarned only if this peer has known its place, and no other, for 90 seconds. Had the first keeper of that place lived on, it would have ended its own wait by then, and the peer would hold its token just the same. So reboots allow no vote that one long run did not allow before. That holds for a copy and an original that take turns, too.
`model/chainlog/failovers.go` now lets the copy get new keepers, and members forget the move. Its control `forgetsTheMove` does that too soon, and ends in a double vote.

**Cost.** Eight more bytes for each peer in `peers.tokens`, which no release has written.

**Tests.** `TestARebootLongAfterAMoveIsNoMove`, `TestAPeerShowsAMoveFor90SecondsThroughItsOwnRestarts`, and the mutant `copy-votes-after-a-reboot`.
