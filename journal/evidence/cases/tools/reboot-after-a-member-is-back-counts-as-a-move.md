# A reboot long after a move still costs 90 seconds, if a member slept through the move

**Trigger.** Alice moves while Dave is down, and sits out her wait. Later Dave is back, Carol dies, and Alice reboots within 90 seconds of his return.

**What happens.** She shows `peers_unheard`, and the first vote comes after 93 s. It comes after 3 s with no move, and after 4 s if Dave has been back for 95 s.

**Promise.** P34. This is what the row of M1722 described, which 0ba64cfe has taken off the known issues. Minor: it only costs duties.

**Cause.** `Tokens.hold` sets `movedAt` to the first token that this peer gets from the new place. Dave so dates the move from his return, and shows the old place's token to Alice's next keeper.

**No fix brought it.** 0ba64cfe leaves it.

**To try.** Let the token say that its keeper has waited, or list the case again.
