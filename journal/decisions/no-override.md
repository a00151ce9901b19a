# No flag overrides a claim

[S1890](../bugs/S1890.md): `pool import --risk-slashing` took the owner's word that a key's first committee was gone. No owner can know that: the members are other people's machines, and an operator that is lost looks like one that is cut off.
The flag lifted three refusals, of which the bug's file had named only the first:

1. Another pool holds the key's claim.
2. A note, or an entry that a takeover dropped, shows that the key was dealt before the migration, and the log lacks that.
3. Over f witnesses from before a takeover are silent, so nobody knows which keys were dealt.

## Options

Only the last was built. The figures of the others are from the design, not from runs.

| Option | Whom it binds | Cost in duties | Why not |
|---|---|---|---|
| **A lease.** A member signs only within L epochs of a proof that its pool holds the claim | Members of this release, for keys imported by it. Older records lack the claim's address, which only the whole key derives | Every imported key stops after L epochs with no finality or no execution node. Today those stop none. One proof for each key in each L | The flag would still have to be refused for every key that exists today. It does nothing for 2 and 3. All imported keys would pay, for the sake of a pool that is lost |
| **A proof after each silence** of two epochs | The same | A member that was away needs its execution node | It is unsound as written. A committee behind a partition signs on, its votes reach no block of the other side, and it sees no silence. To count only votes in final blocks makes it the lease, with L = 2 |
| Override after a final stop with no certificate | Members that read the log | None | A member that is paused, or has no execution node, signs on by design |
| Override on 2f + 1 members' word that they have stopped | All | None | That is a stop's certificate, and `pool stop` then releases the claim already |
| Override on a long silence on the chain | Nobody | None | It only makes the wrong case rarer |
| **No override** | All: members of v0.3.1, older imports, restored disks, no finality, no execution node. It asks nothing of a member | None | Taken |

## What each refusal takes now

| Refusal | What ends it |
|---|---|
| 1 | `pool stop` in the pool that holds the claim. For a key that was never dealt, that needs no operator |
| 2 | All but one of the operators that the pool ever had answer with this release, which signs with no share that a migration has left out. One that the note or a dropped entry names, and the log lacks, counts as silent |
| 3 | Those witnesses answer |

For 2 we first meant to ask 2f + 1 of the noted members. But the entries that were lost may have moved the key on: the control `asksOnlyNoted` of `model/chainlog/leftouts.go`. Two silent operators and a liar are a threshold: `twoUnproved`. The control `overrides` of `claims.go` is the flag.

For 3 we thought of letting the import pass once all serving operators have upgraded. Two witnesses are silent by the case's own premise, so that proves nothing.

The flag is still accepted, so that a script goes on for the keys that needed no override. It is hidden, and says that it does nothing.

## Costs

- A key whose pool has lost its guardian, or over f members, can never be imported again. Its stake is not stranded: the withdrawal address consolidates it or requests its exit, and the keystore signs an exit with any client. None of those needs the lost pool, or can be slashed. The validator earns nothing while it waits in the chain's queue, and 0x00 credentials must be changed before a consolidation.
- A pool of v0.2.0 that has lost over f witnesses for good imports no further key. A new pool can.
- A thief of the hot key can forge the members' claim of a key that v0.2.0 imported. The key signs on, and can be moved or exited. But it gets no second import, and a stop exports no history.

## What remains

- **The program of v0.3.1 still has the flag.** Operators of this release take no deal from it, but four of v0.3.1 do. The first committee does not notice, on any release. Only the lease would cover that.
- A key that was overridden before the upgrade has its two committees still. The way out is `pool stop` in one pool.
- A key of v0.2.0 has no claim until its pool has migrated, nor has one that a migration left out. *Another* pool imports it with no flag, unless it finds the note beside the keystore, or a member serves both pools.
- Refusal 2 cannot see operators that only lost entries have admitted, if a lost move went to them. Nor does it hold for an operator that goes back to an earlier release afterwards.
- `pool migrate --stopped` that omits a stopped key ([S1892](../bugs/S1892.md)), and `--overrule-history`, still rest on a person's word. The first can bring a stopped committee back beside the key's next pool, if restored disks hide the stop and that pool is silent during the watch.
