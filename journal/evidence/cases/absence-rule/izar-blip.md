# Under Izar, a 3 s loss of two members' links in mid-epoch loses every later block of the run
Kind: missed blocks; a REGRESSION from v0.4.0
Takes: two of four members lose their links for 3 s over any slot's start. Their nodes answer, and nobody is dead. One member is enough beside a dead one (virtual time)
Seen: on 2dbee4a1, real processes, 1 of 1: 10 of 24 blocks, none after the blip. v0.4.0: 23. Control (1.8 s): 24

The dealer's keys are short, and may have no reserve. By docs/limits.md (M1160) the loss lasts up to 8 epochs, but that row names only a member that "restarts or joins".

Cause: an overdue contact is a start, and endRights drops the noted leaves.

**Retest on 29648e0e:** passes, 23 of 24 blocks.
