# A proven start undoes the peers' clocks: a restored member then plans an epoch in which it has voted
Kind: slashing
Takes: two members that come back from old disks 1 to 2 s into an epoch, on machines whose clock and node are 2.8 s behind; later in that epoch, a crash or a stall of their workers; one reorg. No liar. Beside a liar, one such member would do
Breaks: N4 (docs/safety.md, "Time"): with all of a member's clocks wrong, "the peers' clocks keep a member from a plan ... that an earlier image has had time for, unless 2f of them are as far behind or lie", but for a slot that began under a second before the start. Here each has one peer that is behind and two that are right, and the slot began at least 1.3 s before. The same page also counts such a member as Byzantine. It is not in S1343's listed remainder
Seen: 3 of 3 runs, two with a crash and one with `--stall` (4 of 16 validators slashed in each); control 0 of 1, and `--right-clocks` 0 of 1

The restored process places its start in the epoch before, and stamps that as the doubt epoch. The peers' clocks rightly refuse it a plan. The next start is proven by that stamp, so the process owns the epoch. The peers are now asked only about this second start, and they are allowed 2 s more for it.

Cause (read): the stamp keeps a doubt epoch that the peers' clocks have already refuted (`Machine.place`, `Stamps.Place`). `leavesUs` (recovery/peerclocks.go) adds `vetoBehind` for a proven start, so a lag of up to 3 s passes. The keeper forgets its stamp once the clock has gained a second, which by reading bounds the first lag at 4 s, and the window at 3 s. A lag of 4 s that was slewed away held.

Fix to try: raise the stamp's doubt epoch to that in which the peers put the start, and let no stamp prove anything until 2f clocks have borne its start out. By reading, `BearOut` makes the same mistake for a TPM: a member that is some seconds behind can agree on a vote.

The programs are unchanged: wallclock.c is preloaded, and shifts only their wall clock. Needs lib.py, clocks.py, gcc, root and nft. About 3.5 minutes.
