# Leads

[verdicts.md](verdicts.md) has every run, and each change to the checker.

## Seen, with no script
- **The new refusal of `splitkey backup` can cost a key** (seed 43). After a refresh, one member goes back to an old disk. Its peers' backups to their usual files then fail, since those have erased shares and "a peer lacks shares". So the newest shares stay unsaved just when there is none to spare. A second member was then restored from its usual file, and the key was left with two of four shares: it signed no more, and `pool refresh` failed. The command exits 1 and says to name another file, which the driver ignored, as a timer would. So no promise is broken. It could write the new backup beside the old one by itself. The refusal came 7 times in 3 runs.
- When a key that has lost two of four shares is imported again, the page moves generation 0's `from_epoch` from 1149 to 1411, although it has voted since 1150 (seed 31). It lasts until the new generation shows.
- A member that is restored during an API job's creation fails the job until the guardian runs `pool refresh`, as its message says (seed 31, job-1). The refresh came after the last repeat.
- On overloaded cores, the page calls healthy operators `no_beacon_node`, and 1 s slots lose up to 5.5% of the eligible blocks.
- `pool plan --size 7` among seven operators says "add operators or capacity" when a caught cheat is what it passes over (seed 41).
- `splitkey verify` takes a `cluster.json` with an unknown optional field whose CBOR is not the shortest (`"150": "0x1801"`).
- `devnet audit` exits 0 if one of several copies of an attestation has another validator's signature.
- `scenarios/izar-short.yaml` failed its audit in its one run, on overloaded cores and a slow disk. See verdicts.md.
- The scripts `record/offline-top-up-is-called-a-repeat` and `record/known-M185-restart-while-move-is-overdue` fail in their set-up. The first expects `pool apply` to write no top-up, which it now does.

## Only read
- A pool that began with a customer's account as its fee recipient should pay that customer twice, as in `undone-policy-pays-a-customer-twice`.
- `findTrouble` also counts "unlinked" apart from "absent" and "lying", so a liar that cuts one link may look healthy too.
- A plain stop should drop an unmended vault just as a restart does.

## Tried, and held
- A pool's first node that lags, sticks, drops or delays transactions, says "already known", loses an exit's answer or gives 404, beside a healthy fallback: no void record, no gap, and no command that failed for it.
- Hung workers, a paused keeper, a removed `run/`, and folders rebuilt from a live `tar`.
- The payouts' `own_recipient_gwei` equals what the chain sent, in every driver run.
- A repeated import keeps the key's earlier epochs in the accounts, also after two members have lost their shares.
- Beside a dead member, `pool status` exits 1 if a third has slow fsyncs, or withholds its partials and nobody has seen it lie.

## No time for
- Reorgs, pruned nodes, slow links and a restored pool folder inside the driver's random runs.
- Random faults under Gloas or Izar, during a migration, or beside operators on v0.3.0.
- Two liars in a committee of seven, and a guardian of several keys.
- The known issues in the last column of verdicts.md, and most scripts of the fixed bugs.
- Runs with 1 s slots on quiet cores.
