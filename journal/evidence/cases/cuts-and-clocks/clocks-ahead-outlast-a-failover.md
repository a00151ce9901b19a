# A member whose clocks are ahead is proven for an epoch that its copy has voted in, though the failover waited as the manual says
Kind: slashing
Takes: two members whose machine and node are 3.5 s ahead, and which land their duties as ever; workers that hang 5 s before an epoch; a failover 2.6 s later; one reorg. No liar, no restored disk at the originals, and no two workers at once. Beside a liar, one such member would do
Breaks: N11, "a copy that starts later than two seconds after a worker has died or was due to wake causes no double vote", and N4, "if all of a member's own clocks are wrong, its peers' keep it from a plan ... that an earlier image has had time for, unless 2f are as far behind or lie". No peer is behind or lies. docs/safety.md assumes that one clock is right, but counts such a member as Byzantine only if its disk is old or empty, and the README names only clocks that are behind.
Seen: 2 of 2 runs (8 of 16 validators slashed), and 2 of 2 with `--far` (6 of 16); control 0 of 1 in each form

The worker tells its keeper that no copy can own the coming epoch, since by its own clocks that begins within two seconds. The copy, with a right clock, starts before the epoch, owns it and votes. The original's next start is proven, and plans that epoch again. Its log had said "most peers' clocks are 3.5s behind ours" all along.

Cause (read): `Clock.HeldEpoch` (recovery/proof.go) goes by `Clock.earliest`, which knows only our own clock and our nodes'. The peers' clocks only guard against being behind.

Fix to try: hold no epoch that 2f peers' clocks have not reached. To drop `CopyDelay` (the patch of quick-failover-votes-twice) should pass this script, but only moves the bound: with `--far` the lead is 7.3 s, and the workers hang when their own clocks are already in the epoch. Run both forms. By reading, with a node that serves it so early, such a member also writes its plan before the epoch has begun, and finds it after any restart, so that write should wait for the peers too.

The programs are unchanged: wallclock.c is preloaded, and shifts only their wall clock. Needs lib.py, clocks.py, gcc, root and nft. About 4.5 minutes.
