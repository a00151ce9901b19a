# A pool under faults, and a checker of its record
`drive.py` runs `devnet chain`, 12 operators and `pool serve`. An owner, an API client and readers send a steady mix (`ORDERS`) beside faults (`FAULTS`).
It needs root, `unshare`, `nft` and Python's `cryptography`. It runs in namespaces of its own, takes about a core, and uses `../lib.py` and `../proxy.py`.
From the project's root, with the programs in `$SPLITKEY_BIN` (default `bin`):
- `drive.py --seed 1 --minutes 8 --out runs/1 [--postgres] [--mend] [--all-duties] [--rival] [--dead] [--fallback] [--faults 2] [--skip store_lost,skew] [--only REGEX] [--slot 2 --slots-per-epoch 2]`
- `check.py runs/1 runs/2 …` prints each breach, and a table of rules, promises and counts. It exits 1 on a breach, and also reads a run that is not over.
- `check.py --spoil runs/1` spoils the record in 21 ways, and fails unless the right rule notices each. That takes a record of `wide.py` with cases for each rule.
- `wide.py` takes the same flags, `--orders REGEX` and `--liar`. It gives some orders through an offline guardian or another wallet, and adds the pool's terms, the operators' own commands and their status.
- `tours.py NAME runs/NAME` makes one fixed run, and prints its verdicts: `two_pools`, `thresholds` (needs `strace`), `izar` or `upgrade` (needs `$SPLITKEY_OLD_BIN`). It draws free ports of the loopback.
- `deep.py` takes `wide.py`'s flags and `--pool-fallback`. It adds faults behind known bugs: lagging and stuck execution nodes; lost, slow and "already known" transactions; hung workers and keepers; and cut vaults.
- `more.py NAME runs/NAME` has more tours: `wire`, `thief`, `vouch`, `stuck_node` and `guide`. `$SPLITKEY_PORTS`, such as `10000-32000`, bounds the ports.
- `lab.py SCENARIO runs/NAME` runs a scenario of `devnet run`, and tries its audit on a spoilt record.
- `build-liar FOLDER` builds the one faulty member: the operator inside the lab's adversary and cheat. Name that folder in `$SPLITKEY_LIAR_BIN`. All other processes are the unchanged programs.

A run's folder has `record.jsonl` (each command, request, answer and fault), `submitted.jsonl` (all that was sent to the chain, as the proxy saw it), `chain/` and the logs.
A seed fixes each client's draws, but keys and timing differ. `--rival` adds a competing folder, `--dead` keeps one operator down, and `--faults 0` is the control. A breach is a lead: script it before you call it a bug.
Keep 2 s slots with `--all-duties`. Disks are tmpfs (no test of fsync), partial signatures are not seen, and the chain, not the checker, verifies signatures.

With v0.3.0's programs in `$SPLITKEY_V030_BIN`:
- `upgrade.py` takes `wide.py`'s flags. The pool begins on v0.3.0, and the operators and the pool upgrade one by one beside orders, jobs and faults.
- `rest.py NAME runs/NAME` has the tours `log_room`, `machine` (needs `helm` and PyYAML), `narrow_key` and `drafts`. `lab.py tpm.yaml runs/tpm` cuts the power beside an emulated TPM.

Give the drivers at least eight operators, since they order committees of 7. `check.py` does not know that a drafted policy begins a day later, and reports its blocks as breaches.
