# Outside testers' cases

Each bug has a note, and a script of the same name that shows it on real processes. A script exits 1 while its bug shows, and 0 with `--control`, which leaves the trigger out. CI does not run them: each bug has a test of its own.

    make build
    SPLITKEY_BIN=$PWD/bin python3 journal/evidence/cases/operator/join-drops-corrected-flags.py

Many need root and `unshare`. Those about v0.2.0 take its programs from `$SPLITKEY_OLD_BIN`, which in `orders/` names those of v0.3.0. Those of `geth/` take geth from `$REAL_NODES`. Each folder's `leads.md` says what held, and what nobody has tried.
[record/driver](record/driver/README.md) records a pool under faults and checks the record, and [record/verdicts.md](record/verdicts.md) has its verdict on each promise at c2a88c39, and [record/verdicts-9d21bc3f.md](record/verdicts-9d21bc3f.md) an earlier one. [record/verdicts-v030.md](record/verdicts-v030.md) has those on v0.3.0.

Where a fix has broken a script's set-up, the adapted copy is in `adapted-*/`, or ends in `-adapted.py`: [changed-tests.md](../changed-tests.md) says what has changed. `leads-*/` has the developers' variants.
