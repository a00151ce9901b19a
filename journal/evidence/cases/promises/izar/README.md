# The last check under Izar

Real operator processes play drawn faults under Izar, and a checker of its own holds their record against the promises. As root, in the project's root, with v0.3.1's programs in a folder:

    journal/evidence/cases/promises/izar/all.py runs/izar --old bin-v0.3.1 [--seed N] [PLAY...]

It takes about 10 minutes on six cores and 2 GB of disk, prints a table, and exits 1 if a play has failed. The control `planted-booked-lane` is as a rule missed, which counts as such. It needs Go, PyYAML, `unshare` and `tc`. `leaves.py runs/izar/PLAY/record` judges one record again. [izar-last-check.md](../../../izar-last-check.md) has the promises and the verdicts.

| File | What it is |
|---|---|
| `plays.py`, `ceremony.py`, `moves.py` | the plays. Each says what it attacks, and what its record must show, or else it has tested nothing |
| `leaves.py`, `frames.py`, `xmss.py` | the rules, with a reader of frames and a verifier of their own |
| `tap.go.txt` | records the bytes of frames 32 to 44 at each process of this release |
| `snapshot.go.txt` | turns a stall into a resumed snapshot of the guard and the store |
| `cheat.go.txt` | the liar in a ceremony |
| `all.py` | builds those by overlays, with five planted bugs, and runs each play in a network namespace of its own |
