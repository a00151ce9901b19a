# Logged changes beside another branch

**2027-01-06 · one reader who had written none of the code · some 40 minutes · commit 3e54f4f5**

**Result:** One way to slash a validator, and two to lose a key. Each was found by reading, and then shown by a test. The reader fixed all three, and nobody else has attacked those fixes.
All lay in what needs no new mandate, and so never passed the gate.

| Finding | It takes | Status |
|---|---|---|
| [S100](../bugs/S100.md): a logged move, stop or import was finished beside a branch that had given its key to others | an interrupted command, a takeover that drops it unseen, and an old store. Also former members from old disks, or a risked import | Fixed |
| [L54](../bugs/L54.md): witnesses with lost logs answered for a noted takeover | an open stop, an old store, and three witnesses that lose `pools/` | Fixed |
| [L55](../bugs/L55.md): a second takeover brought a dropped stop back, and it was finished with no keystore | an interrupted stop, two takeovers, and a destroyed keystore | Fixed |

The [fourth review](key-life-fourth-review.md) had seen L54 and a part of S100, and had left both.

## Run

All runs were in virtual time, with the real key managers and log keepers. S100's first case also ran with 16 whole operators and a chain, which found double proposals of both validators. No real process was attacked.

These attacks found nothing, and were not kept as tests:

| Fix | Attack | What happened |
|---|---|---|
| S81, S82 | a stop beside a dropped history, with the store lost, before and after a second takeover | Refused, whether the history had come back or had no room |
| S75 | an import with no history after that | It failed, since the members had ended their check |
| S80 | three members with pending shares and lost logs, and the fourth away with the certificate | The second import went through. The three dropped their shares, so only one list can sign |
| S38 | a true hearing of the first takeover, and a second takeover from an old store | The import was refused |
| L53 | the dropped stop comes back, under witnesses that never had it | They refused its old proof |

After S100's refusal, a takeover that keeps an earlier entry and `pool apply --dropped` gave the log the certified list.

## Read, with nothing found

The key manager, the share database's rules, the log's rules for moves, stops and proofs, and the coordinator's gate, imports, stops and resharings. S48, S72, S77 and S90 were attacked by reading alone.

**Not read:** the DKG's cryptography, the mender's loop, exits, `pool free`, the store, the witnesses' vote, and the files of backups.
