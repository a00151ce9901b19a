# The rules on absences, clocks and imports, tried

A model that wrote none of these rules read them, searched in virtual time, and ran real processes beside v0.3.1. The scripts are in [cases/signing-rules](cases/signing-rules/) at `9c2a9575`. Each real run was made once unless a count is given, on three cores of a busy machine.

## Found

| What | Shown | Now |
|---|---|---|
| [S2200](../bugs/S2200.md): a worker that wakes and stops hides a copy in a blank TPM | `tpm_stop.py`: 3 of 3 starts were proven, and 1 of 3 in a second run. Nobody was slashed | Fixed. None was proven in two runs, though the freeze is a race and missed at least one worker |
| [S2201](../bugs/S2201.md): a late write replaces a copy's stamp | `tpm_plan.py`: 24 of 64 validators slashed, after the fix of S2200. None with `--control` | That run slashes none. A plan that waits in memory is still written, which is marked |
| A peer 1.4 s ahead, beside a dead member, cost a proven start its epoch | Virtual time: 45 of 57 duties in two seeds, where v0.3.1 landed 57 and 54 | Fixed. The same seeds land 57 and 54 |

Both slashing bugs need a TPM, and a copy on its machine. Nothing broke the keeper's own rule on absences.

## Held

| Run | Result |
|---|---|
| 120 drawn absences with a copy inside, in virtual time: kills and pauses from 0.1 to 30 s before an epoch, the copy from 2.01 s later, clocks off by up to 1.9 s, with and without TPMs and finality | The keeper proved 15 starts, none in an epoch that the copy had owned |
| `absence.py 2.6 kill new`: three workers hang, copies vote, and the duties move | Nobody slashed, and the start was not proven |
| `absence.py 3 cont old`: the same under keepers of v0.3.1 after `splitkey restart`, beside a member of v0.3.1 | The same. The three upgrades were proven. In both runs the copies were slow, and voted an epoch late, so only virtual time has tried the bound of two seconds |
| `late-sighting-is-forgotten.py --restore`: four members refuse an import, and are restored | The pool does not attest, and nobody is slashed |
| `pool-restarts.yaml`: 8 operators, 300 ms apart, with a silent liar, clocks 480 ms off, two restarts of all, and an old disk | 355 of 390 duties, and 338 of the 343 possible ones, both as on v0.3.1 |
| `old-disk-behind.yaml`: an old disk whose own clock is 12 s behind, a liar, no finality and a reshuffle | 156 of 156 possible duties, and nothing slashable |
| `away-beside-tpms.yaml`: three workers with blank TPMs are away from 0.6 s before an epoch | The keepers prove all three |

## Duties that v0.3.1 lands

`mixed.py` has one new member, two of v0.3.1 and one dead. These many of 16 keys voted in the epoch of the fault or after it:

| Fault of the new member | v0.3.1 | Now |
|---|---|---|
| its worker is killed 0.5 s before the epoch | 13 | 13 |
| it hangs for 3 s, from 0.7 s before | 10 | 10 |
| it hangs for 5 s, from 3.5 s before | 10 | **0** |
| it reboots, or all three do, in the epoch before | 16 | 16 |

The same 165 drawn scenarios ran on both in virtual time, with restarts near an epoch's edge, faulty members, skewed clocks, cuts and far links. 148 landed alike. The others:

- **Two have the stated price of an absence**, as in the table's third row. Without finality it lasts: two workers that were away for 13 s, from 3.6 s before an epoch, left 24 of 57 duties where v0.3.1 landed 54.
- **Five lose one more slot after a cut.** The lab's `isolate` drops a peer's clock and keeps the link, so the member waits for its next request. A real cut should end with a new link, and so a clock. That was not run.
- Two are the peer that was ahead, above.
- Two lose their proof only with TPMs, and land as on v0.3.1 without. On real processes such starts are proven. By reading, a killed worker in virtual time still runs its stop, which clears `tpmLeftBlank` on the keeper's page. So virtual time can hardly reach the keeper's proof after a kill beside a TPM.
- Five vary from run to run or favour neither release when repeated, and one landed more now.

## The models

These controls were run, and each fails as it should: `outlivesWorker`, `awayBesideTPM`, `twinKeepsTPM`, `fewClocks`, `vouchOwnsEpoch`, `vouchClears`, `limitByWallClock` and `takesDenials`. `model/keeper` differs from the code in three ways:

- A read of the TPM and its write are one step, and a worker that is away never wakes in the middle of one. Both bugs lay there.
- The two seconds are an assumption of the step that starts a copy.
- For the peers' clocks it only compares two counts, and then takes an ordinary start or a wrong one. So its safe result says nothing about the code's arithmetic.

## Only read

- "Was due to wake" can lie up to a slot after a worker froze, and nobody outside can see it. So a person must wait a slot and two seconds before starting a copy of a hung worker.
- A member whose clocks are all behind still reports a lowest source from its false start epoch. The peers' clocks hold back only its plans.
- A peer of v0.3.1 whose clock was far ahead as it linked holds us back for that lead after every start or stall, until it links again. It matters only beside a faulty member.
- After a failed use of the TPM a worker forgets what the cell held, so its next read shows no twin.
- The rule on handovers, the deleted pass of a vouch, and the holding of coin shares: nothing was found, and nothing was run on real processes.

Not tried: a member whose nodes' clocks are behind too, on real processes; an operator with many thousands of seats; copies under Izar.
