# Leads for the core: copies under Izar, and wrong clocks

All on the programs of 271d28d6. wallclock.c shifts the wall clock of an unchanged program, and clocks.py gives it a node with the same clock. That node is a proxy: it does not call itself syncing when its clock is ahead, as a real one may.

## Tried, and held
- Excursions of one member's clock and node, from the year 1970 to 89 years ahead, some with a kill or a restart while wrong. Then the clocks were put right, and another member was cut off. 12 excursions under Heze and 12 under Izar: every block landed, and a vote in each epoch, in the three epochs that were watched.
- Six drawn scenarios under Izar, by `devnet run` (so with the lab's operator), 243 events: one-way and whole cuts, old, empty and corrupt disks, pauses of two members, wrong clocks, reorgs and baits. Three had a `false_words` liar, and three a twin that came and went. None of 3,131 leaves had partials for two uses, by a checker of our own, and the audit passed all six.
- A restored member that is 4 s behind, is slewed to 0.5 s and then restarted: the start was not proven, and nothing was signed. 1 run.
- Restored members that are 2.8 or 6 s behind, with no second start: the peers' clocks refused the plan (1 run), and the lower source (2 runs).
- Under Izar, a restart just before a cut-off site returns: no leaf signed twice in 4 of 4 runs.
- An address that was recorded with a clock a year ahead, then an older folder and another address: duties, the pool's status and a refresh all worked. 1 run.

## Seen, with no script
- A member that starts with its clock and its node's before genesis signs nothing. Its status exits 0, says "its clock is in step", has no `peer_clocks`, and advises checking the execution node. It showed `pool_log_unread` in 3 of 3 runs. A real node with that clock would serve no chain, so this may need the proxy.
- After that address from the future, the status says "no operator of a pool has tried to call us yet". By reading, no later record wins until that date, and `--sequence` does not help.

## Not run
- **No real snapshot was resumed.** Debian's criu 3.17 fails on this kernel ("Unexpected rt vDSO area bounds"), and nothing was tried in its place. A reading of notes.go, regain.go and reserve.go found no hole beyond the known one. The drawn scenarios rolled no memory back, so they say little of the note.
- The two seconds with healthy skews: only read. The margins add up, with nothing to spare.
- Genesis times, and the damping among many operators.
- The three siblings of the cut-off site should also slash under BLS, given a reorg.

## Only read
- A peer's later clock replaces its earlier one, less 1/2000 of the time since our start (`peerAtStart`). So a new link two hours on puts the start 3.6 s earlier. A restored member that is some seconds behind then gains the leaves of a period that began just before its true start. One delayed frame from each of two peers does the same at any time.
- No peer's clock guards a signing limit (`lowestLimit`). A restored member that is behind can give one for an epoch in which it has voted. That seems to need a liar.
- `Stamps.BearOut` takes an agreed vote to show that the clocks are not behind, but 6 s behind still votes. A TPM would then keep the wrong doubt epoch, even after the clock is put right.
- Under Izar, a member that is 5 s ahead may keep its noted leaves through a stall in which a timely copy has signed.
- A peer that was an hour ahead tells its corrected clock once. If that frame is dropped as stale on a link that stays up, a member that started meanwhile waits out the hour beside a dead fellow.
