# A migration with `--gone` leaves out a move to the cut-off witnesses, and both committees sign

**Promise.** B7, B10 and P1: any number of members may be cut off, or return with an old disk. docs/safety.md#before-a-pools-migration: a lease ends at an opening that "leaves out one of its moves".
Nobody lies or runs v0.2.0 after the upgrade, and every execution node is healthy. The only warning of `--gone` is about v0.2.0.

**How it shows.** Under v0.2.0, six keys move to the four witnesses, while four other operators are away. All upgrade.
The witnesses are then cut off from the pool and the other operators, and sign on. Three former members and the pool's folder go back to disks from before the move. Their start check rightly holds them.
The four others return. Since they hear no witness, their owners vouch with `--despite-switch`, truthfully: those disks were never restored, and their keys never moved.
The guardian runs `pool migrate` with `--gone` for each witness. It raises no doubt, needs no `--accept`, and exits 0. The former members pass by the opening, and 6 of the pool's 8 validators are slashed for a double vote.

**Cause.** Two gaps meet.

- A rescue takes an endorser's keys in use to show that its log is whole. It shows only that the endorser's own keys have not moved. So the log ends before a decided move, with the word of no witness.
- The replaced witnesses see the opening on the lane and cannot follow it, yet renew each other's leases: see `rescued-witnesses-lease-a-halted-key`.

**A fix to try.** Give and take no lease while the lane has an opening that our old log does not lead to. For witnesses that also lack an execution node, have a rescue doubt each key whose members show it as idle, or that votes while they await their start check.

**Runs.** 2 of 2. In the first, the vouches were typed beside the script, which now gives them itself. The second had `--no-vouch`: the four others are cut off during the move and run on, so nobody vouches at all.
With `--control --no-vouch` the witnesses are not cut off, and nobody is slashed. With `--down`, the witnesses are off during the migration and then return with their links: they fetch the log, and nobody is slashed.
