# The limits of the latest fixes, run

**2027-01-06 · one reader who had written none of the code · some 30 minutes · commit 342c62c1**

**Result:** Four ways to slash a validator, and one to lose a key. Each was shown by a test. The reader fixed two, and nobody else has attacked those fixes.

| Finding | It takes | Status |
|---|---|---|
| [S112](../bugs/S112.md): an import that had come back ended its check beside an unseen history | a second import that fails, dead witnesses, and a takeover that drops both imports | Fixed |
| [S113](../bugs/S113.md): restored members finished a logged move beside another branch | an interrupted move, two takeovers and old disks, all in one epoch | Fixed |
| [S114](../bugs/S114.md): a thief does so | the same at any time, and the hot key | Open |
| [S115](../bugs/S115.md): running members end their check on an old copy of the log | a second import that fails, and dead witnesses | Fixed since |
| [L60](../bugs/L60.md): a thief finishes a stop that a takeover had dropped | an interrupted stop, two takeovers, the hot key, and a destroyed keystore | Open |

S113, S114 and L60 are the limits that [S100](../bugs/S100.md) and [L55](../bugs/L55.md) had named. [L54](../bugs/L54.md) names none.

## Run

All runs were in virtual time, with the real key managers and log keepers. Those of S112, S113 and S115 had whole operators and a chain. No real process was attacked.
The tests show two certificates, a vote under a history, or an erased share. None runs on to a slashing.

[S91](../bugs/S91.md)'s limit was run with members that were restored while the witnesses were dead, and had never had the second import since. They signed nothing, and the refresh was refused.
It was not run with members that have lost their dropped entries too.

With both fixes, none of the first 240 drawn histories of `make histories` failed. So few do not reach each case that its tally asks for.

## Read, with nothing found

The changes of S83, S96, S97, S117, C29, C47, M104 and M105, beside the gate, imports, stops and handovers.

**Not read:** the code of S98, S99, S107 and M78, the DKG's cryptography, the mender's loop, exits, the store, and the witnesses' vote.
