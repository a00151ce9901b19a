# Leads: the operator's tools

## Seen once, with no script

- On a full disk, `splitkey restart` ends the worker, and no new one starts, since `run/status.json` cannot be written. It starts by itself once there is room.
- A backup that is taken as soon as `needs_backup` shows, during `pool create`, says that it has 2 validators' shares and has 4. So does its restore. All 4 come back.
- Once an operator's last shares are freed and erased, the status does not warn of `needs_backup` (P146).
- An operator that is restored at the address from before its last move has no concern, although only forwarders reach it. `doctor` warns. A later `record --capacity` signs the dead address again.
- `record --address 0.0.0.0:7535` is accepted.
- `doctor` exits 0 if `run/status.json` is a folder, and the start fails.
- With a second copy of a definition in `pools/`, `serve --stop` reports success, and the pool is still listed as served.
- In own-history-stops-attesting, the member that refuses says "one failure from stopping" of validators that have stopped.

## Only read

- The unit's `RestrictAddressFamilies` lacks `AF_NETLINK`. So `net.InterfaceAddrs` should fail under systemd, and `sockets.IsNear` then misses the machine's own public subnet.
- Under Helm, nothing can run while the operator is stopped. So there is no way to `password`, `slashing import` or `record --sequence`.
- values.yaml lists `operator.chainSpec` among the changes that are "signed at the next start". The start script gives it only to `init`.
- The manual has no steps for a backup or a restore under Compose, whose only writable path is the operator's folder.
- A vault that is made from a password file with a space at its end does not open with the typed password. `Spellings` covers only the other direction.
- `backup` encloses a damaged definition unchecked, in place of a backup that has a sound one.
- After `serve --stop`, an operator should learn no peer's new address and no new fee recipient, and admit no new line as a forwarder.
- can-stop-counts-a-member-with-no-share may also show for a member that refuses one key, by an imported history or a doppelganger alarm.

## Held, in one run each

- A kill, and ENOSPC, at the first write, fsync and rename of each file in `init`, `restore`, `password`, `record`, `slashing import`, `backup` and `serve --stop`: each repeat exited 0, and left the same names of files.
- A full disk under a running member, through a refresh and a change of policy: all attestations landed, and the member recovered by itself.
- All four members restored at once, from backups that were taken whenever the status asked during a creation and a refresh.
- Leaving as the manual says, with a newcomer that moves after its admission and a member whose capacity is under its seats.
- Moves of address: to a peer's former one, and by a member that slept through two others' moves.
- Two pools with clashing operator ids and members behind NAT: the shared capacity, a restore, a refresh, a move, and a restart beside dead members.
- v0.3.0's commands beside a running v0.2.0, and v0.2.0's backup restored after the migration.
- `doctor` agreed with the start for wrong owners and modes, another operator's store, and bad deadlines.
- `config.yaml`, records and definitions with CRLF or in UTF-16, and `config.yaml` with CR.
- `verify` refuses a deposit with a field twice. A reload refuses a syncing or optimistic node.

## Not tried

- The TPM. `doctor` says that none can be used on a virtual machine, and the test machine is one.
- systemd, Docker and Kubernetes themselves. Only the chart's start script was run.
- Power cuts that lose unsynced writes, `serve --relay`, `pool_log_mib`, IPv6, and backups under Izar.
