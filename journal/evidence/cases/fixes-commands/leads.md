# The fixes of the pool's commands: what was tried

The scripts use `lib.py` and `proxy.py` of `journal/evidence/cases/record`, unchanged. Each check below ran once on real processes, unless it says otherwise.

## What held

| Fixes | Check |
|---|---|
| L600, L602, L670 | Two folders with one payer and one delegated key made 14 batches side by side, with kills, interrupts and lost answers to transactions. There were 28 deposits, none twice, and two records a batch |
| L650, P680 | A draft that saves exits, signed by v0.3.0, still saves. A list is extended through a draft, and stays private. A draft of v0.3.0 is refused with no flag, with `--send=false` and with `--save ""` |
| W686 | A drafted top-up is new once, and both `pool top-up` and `pool apply` then name the same file |
| L660 | A policy by `--transactions`, run again three epochs after it was sent, orders nothing more |
| L670, W672, W687 | A batch and an API job that v0.3.0 left at one of five, and a creation that it drafted and signed, all finished, with operators still on v0.3.0. The first two needed `pool replace`. Each got its own files |
| W671, W677, W678 | A repeated batch is the same after an exit, two policies, a replacement, `pool free`, a new hot key and a lost store |
| W687, X659 | A drafted replacement that is interrupted, and drafted again beside a hung newcomer, leaves the leaver no seat (2 runs) |
| C614 | A job in a stall frees the folder. It and a queued exit end once finality is back |

## Seen once, with no script

- `pool apply DRAFT --save FILE` fails with "exists already" for the very list that the draft was made to extend. With no flag it works: `takeFromDraft` drops `Extends`.
- `pool create --json` with no batch names a batch's file that `pool apply` has written, since that has no `batch.txt`. Nor have v0.3.0's files (W674).

## Only read

- `freeNonce` refuses whenever another sender has a transaction waiting. A copy of the folder that sends without a pause may starve `pool revoke` and `pool hot-key` for all 32 tries. v0.3.0 queued behind it.
- A job that v0.3.0's `pool bar` has stranded (X682) seems to stay at `ordered_elsewhere` after the upgrade.
- `everOrdered` takes a discard for a bar's withdrawal if the committee has a barred member, so such a batch is ordered again.
- A batch that v0.3.0 called done with too few validators (W672) grows at its next repeat, even if the owner has ordered the rest under another name. The changelog does not say so.
- A repeat after a lost answer names only the last file, although `pool create` can now write several.
- An old draft of `pool discard`, applied again, drops a later plan with the same batch name.

## Not tried

PostgreSQL (W616 to P621), fallback and stuck nodes (C607 to C611), reorgs (W627, W628), Izar (W626), migrated pools (L651, P679, P905, M906), guardians and cancellations (X656 to X658, P662, P663), imports, resizing, withdrawals and auto-replace.
