# Under Izar a newcomer never shows `izar_leaves_awaited`, so one restart by the manual loses the period's blocks
Kind: wrong answer, and missed duties; the fixes M859 and M860 are incomplete
Takes: plain use. A key moves to one new member, and another member restarts in the new shares' first epoch
Breaks: B11; docs/post-quantum.md#leaves and docs/limits.md, whose only remedy is "Restart no member while another shows `izar_leaves_awaited`"
Seen: 2 of 2 runs at bf0c306b; control 0 of 1

As the new shares began, no member had any warning but `needs_backup`. Bob was killed and started again at once. With all four running, the next 12 slots got neither preferences nor a block, until the next period. Even then only bob showed `izar_leaves_awaited`.
`--can-stop` did say no, but only because this validator proposes in every slot and an epoch's edge was near. It said nothing of the newcomer.
In the control the restart comes two epochs later, and every block lands.
The loss itself is M1160. What is new is that no status warns of it.

Cause, by reading: `Snapshot.nextLeaves` (internal/node/monitor/canstop_peers.go) counts only leaves that were born before `StartSlot`. A newcomer has run for long, and lacks leaves because of its seat. So it returns 0 although `HasEachLane` is false, and the newcomer also tells its peers that it is `Sound`. It regains the leaves of preferences only after an epoch. A member that restarts in that time can give no word, and gets none.

Fix to try: in `nextLeaves`, also count a key whose `born` lies under `v.LowWatermark.Target`. `HasEachLane` already exempts the members that stay.

At 5ff7e99a, which has the fix 77cb9de6, the newcomer shows the warning (1 of 1 runs). A restart in spite of it still loses the blocks, as M1160 says.
