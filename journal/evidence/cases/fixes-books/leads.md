# The accounts, sales, top-ups and restarts: what was run, and what is left
An outside tester ran these at 7dd788ec and cb1d9c49, on the simulated chain. What held was run once. `SPLITKEY_OLD_BIN` names the programs of v0.3.0.

## Run, and held
- A sale whose recipient is only drafted charges the seller. v0.3.0 reads that `customers.cbor`.
- A top-up of a target with a lost key is refused while all members run. It works once that validator is a source, and `pool status` then exits 0.
- With a dated fork, the plan keeps a seller apart from a later buyer.
- Two sound nodes outvote a wrong block reward that matches no change of a balance.
- The metrics of `pool serve` show `store_unread` within 3 s of PostgreSQL's stop, and drop it on its return. Booking goes on. With a paused server the finding took 30 s, and booking stood still that long, and later caught up.
- `splitkey restart` from v0.3.0, and once more, from another directory: with flags, nodes from the environment, a dead fallback, and a relative `password_file`.

## Seen, with no verdict
- Beside a source's lost key, `--can-stop` counted on the other members until the fork. From 2 to 11 epochs after it, it said that they "cannot be counted on". That was so in 2 of 2 runs, each with `blocks_missed` at the pool. They had slots of 1 s on a busy machine and no control, so the cause is unknown.

## Only read
- ed9a600c (missed blocks), 6e9df8d0 (the log's room), and the backups of 8974095b.
- In a container, the manual's upgrade runs `/splitkey restart`. That is the image's old program, and not `/program/splitkey`, so the new program's check does not run.
- A top-up ignores a registration with a foreign key or a foreign target. A lost key also counts as merely unseen during a refresh or a move.
- A second sale with no new recipient, while the first's is still awaited, charges the second buyer what the first seller gets.
- `watchSources` looks once, even if that fails. It misses a later registration, in either direction.
- `checkRoom` counts a record's body twice if the archive holds it already, so it may refuse a record that fits.

## Not tried
Real beacon nodes, inactivity leaks, pruning beside a dispute, committees of 7, a restart by an unprivileged user, and a cluster under load with kills and partitions.
