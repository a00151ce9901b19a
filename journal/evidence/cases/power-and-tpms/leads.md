# Leads: power cuts, TPMs, `vouch` and moves, at 271d28d6

All runs had the unchanged programs as real processes, on three cores. The scripts need root, `unshare`, loop devices, `mkfs.ext4` and swtpm.

- A power cut is `EXT4_IOC_SHUTDOWN` on an image of our own, a kill, and a new mount. It loses the page cache. It does not lose a drive's own cache, or tear a sector.
- The product refuses a TPM in a virtual machine, which this one is. So each such operator saw a mock machine in its own mount namespace: our own `/proc/cpuinfo`, and swtpm's socket as `/dev/tpmrm0`. No real TPM ran.
- "No finality" is a proxy that holds the source still. The pool's log still finalised.

## Held

| What | Count |
|---|---|
| Power cuts of one to four members at a drawn write of the vault, in a creation or a refresh; `data=writeback`, with some dirty pages written first. Each member started, no store was set aside, no `.tmp` stayed, and the change was finished | 19 rounds |
| Cuts of all four just as a vote or a block reached a node, with fsyncs of 120 ms: three or four stores had it (B8). Single partials were not watched | 27 cuts |
| Cuts during and just after leanXMSS ceremonies of 512 leaves. All five folders ended with the same tables | 30 rounds |
| A cut just after a command, and a comparison of the folder: init, plan, create, top-up, policy, delegate, discard, exit, bar, hot-key, import, report, serve, record, backup, restore, password, slashing, chain-spec, doctor | once each; only `pool request` lost files |
| Four TPMs prove a start in a later epoch, and all vote from the next slot: a clean stop; without finality, cuts, two cuts in a row, and SIGINT or SIGTERM to the whole group | 7 rounds |
| A silent death and a start at a new address within seconds: no `runs_twice`, and the TPM proved it | 5 |
| A hung TPM that comes back: signing resumed by itself | 1 |
| Two of four TPMs cleared: two runs of `pool replace` succeeded, and votes came back after the first | 1 |
| The manual's move, by `cp -r` and `record --address`, of all four members | 4 moves |
| All four restored from backups that had only pending shares, some 80 epochs later | 1 |
| A restore whose record is older than the pool's, or has the same number: changes go on, and `pool add` names the fix | 1 each |
| `backup` and `slashing export` from a read-only folder | 1 |
| Fallbacks at all four that date a false or unknown fork, past or coming, and answer first; with restarts | 4 lies; 192 of 192 votes, 96 of 96 blocks |
| 21 blobs with blocks of 256 KiB and 4 MiB, and under Gloas of 1,500 KiB, beside a cut route and a dead member, at 100 Mbit/s. The audit counts no such duty as eligible, and so fails these runs. We did not count how many took the detour | 44 of 44 blocks |

## Seen, with no script

- With two of four TPMs cleared, the critical finding of `pool status` says "The wait ends when the chain finalises". It finalises, and the wait never ends. The true fix is only in a warning below.
- A backup that is made while shares are pending says "the shares of 0 validators", though it has them all. No later backup is asked for, so it looks empty and is the only one.
- An operator that is restored from before its own move and all its peers' moves, and not at its last address, has no links (2 of 2). The manual's `--relay` should mend that, but the pool says only "replace". A peer's move raises no `needs_backup`.
- `splitkey restart` beside a hung TPM took 18 s with slots of 1 s, and a stop 7 s.
- `pool vouch` exits 0 although every member refuses it for some validators.
- The marker `new-guardian-…` comes back after a cut that follows `pool init`. The code says that it then means nothing.

## Only read

- The vouch's guard should also be lost after a missed stop, or a move away. It also goes ahead, after a wait, when the member has no view of the log.
- A cut between the vault's save and `NoteNewShare` should have the same effect as `vouch-refuses-a-store-that-was-never-lost`.
- While the first node is briefly out of contact, a fallback's unknown fork gives `unknown_fork`. `status --can-stop` takes that for a lasting halt, and says yes without asking about the peers.
- A worker that crashes in a burst of plans leaves the TPM blank for the rest of that epoch.
- Nothing syncs the removal of an abandoned ceremony's folder, so a cut should bring it back. `takeTable` renames a table that it has not synced.
- "Move to another machine" does not say that a TPM forbids it.

## Not tried

Memory snapshots, a real TPM, XFS or btrfs, a drive that loses its cache, and cuts under Izar after the fork or in an import or a stop.
The start check among hundreds of peers, a dump of the table of seats, and a detour at 20 Mbit/s.
