# Leads: a key's life without finality, on failing disks, and beside v0.3.0

An outside tester ran these at c2a88c39. The scripts need root and `unshare`. `drive.py` needs `strace`. Those that use `client.py` or `flood.py` need Go, and the project's root as the working folder. `$SPLITKEY_OLD_BIN` names the programs of v0.3.0.

A proxy stages the loss of finality: it holds the source and the finalised block still, and records attestations without passing them on. `reorgs.py` reorgs only the execution chain.

## Held

| Run | Result |
|---|---|
| `drive.py`: `1 300 stalls mixed`, `2 300 disks mixed`, `3 300 wild stalls mixed`, `4 300 stalls restarts`, `5 260 flips mixed`, `6 260 disks stalls` | 40 imports, moves, refreshes and stops succeeded, mostly in committees of 7, beside 25 losses of finality and 123 faults or restarts. Others were refused during a fault. No votes conflicted, none lay over a stop's history, and every remaining key could exit |
| `deep-reorgs.py 17 delay import move stop`, and with `9 drop` | Reorgs of 34 and 18 blocks undid each switch, beside three restarts. Each command or its repeat finished. The two generated keys missed no attestation |
| `flood.py` | The largest requests with the reader key, from up to 48 callers, took about 80% of a core and at most 179 MiB. No attestation was missed beside a dead member |
| 120 keys in committees of 7, four of nine operators on v0.3.0, one disk full and one hung through a handover | 1,320 of 1,320 attestations and 44 of 44 blocks landed |
| v0.3.0's commands create, import, and move from 7 to 4 in that fleet. Finality is lost for 24 epochs | An exit was saved meanwhile. The move and a stop finished afterwards |
| `pool free` during an overdue move, beside two full disks | It waited for finality. All shares went once the disks worked |
| `pool replace` of a member whose disk hangs | It finished. `status --can-stop` at a peer named that member within 13 s |
| The pool's own disk fills during create, import, hot-key, move and stop | Each repeat finished |

The last five ran once, and have no script here. Drives 1 to 4 all missed votes in the same two epochs, when the tester had overloaded their cores. Drive 4 missed two more, which were not traced. Drive 3 had over f faults. Drives 5 and 6 missed none. In drives 2 and 6 an import failed beside a faulty disk, and the moves that named its key were refused.

## Seen once

- With 4 s slots, readers' floods at two members made `pool replace` warn that they "cannot link". It finished, with no missed attestation. With 12 s slots, two floods at one operator did not change a plan.
- `pool discard` waited for finality during an overdue move, with no open mandate. It was ended after 25 s.

## Only read

- Readers rest between the log's steps, but not between `survey`, `show` and `glance`.
- An upgrade from v0.3.0 by `splitkey restart` keeps no pass either. During an overdue move, beside a dead member, it should stop the validators.
- A member whose vault cannot be saved still sets its limit in memory. With over f such members the key should stop, although nobody has handed it over.
- An operator that left a key by a move, and never heard of its stop, should refuse the next pool's resharing: `checkMayGoTo` allows only a first import.

## Not tried

- A beacon reorg that draws the duties again during a handover, or undoes a withdrawal before `pool free`.
- Reorgs that change the order of two pools' claims.
- Lost finality during an import, beside nodes that drop old rewards, or under Gloas or Izar.
- Liars during a resharing, power cuts on a real file system, and floods through a forwarder or with an operator's own key.
