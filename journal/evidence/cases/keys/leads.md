# Leads: a key's life under reorgs, disk faults and floods

The scripts need root and `unshare`. `reorgs.py` reorgs only the execution chain, by one to three blocks. `client.py` needs Go, and the project's root as the working folder.

Held:

- `drive.py`, four runs with 9 operators, committees of 7 and 4, and 36 reorgs. Three also had kills, pauses, partitions, old images, and full and read-only disks. Nobody was slashed, no vote lay over a stop's history, and every key could exit. With two faulty members of 7, the first four keys landed 468 of 468 attestations and 202 of 202 blocks.
- `seven-with-liars.yaml`: nobody was slashed, and 33 of 33 eligible duties landed. Only 41 of 48 possible ones did, as in K4.
- `flood.py`: 13,000 idle, noisy or falsely signed calls a second from many addresses, or 93,000 datagrams, at two of three running members. Each landed 60 of 60 attestations, in 40 MiB, beside a restart and a saved exit.
- A move from 7 to 4, with three full disks and two old images in mid-handover, finished. All seven former members, restored and cut off from the new ones, signed no attestation, also after `pool vouch` and proven starts.
- `hot-key`, `top-up`, `replace`, `resize` and `discard` each bore a reorg of their transactions.
- `pool resize` from 7 to 4 drops barred members first.

Seen once, with no script:

- One member of 7 went back to an old image during an import. The key signed, but every repeat of `pool import` failed with "bring the silent ones back", although that member answered. That is the one breach of `drive.py 2 360 within`.
- After a reorg, the progress line says "finality, which is at epoch 1001 and must pass 0".
- `splitkey backup` and `restore` count no pending share: "the shares of 0 validators".

Only read:

- `splitkey restart` does not check that `keys.vault` opens, so it can end the only process that has a share.
- A doppelganger that is found while the disk is full is neither logged as such nor remembered.
- `Key.HasLost` calls shares lost with four holders, one shareless member and two silent ones of 7.
- An unused pending share is never dropped, and keeps its seat, if over f members of its sharing are gone.
- The vault, unlike the slashing store, does not notice that its volume was unmounted, and may be written under the mount point.

No time for:

- Reorgs that change the order of rival records, or that hit the beacon chain during a handover.
- A disk that hangs, and power cuts under the vault.
- Floods with the reader key or through a forwarder, and floods on links with delay.
- Liars during a resharing in committees of 7, and under Gloas or Izar.
