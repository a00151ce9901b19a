# What opens and ends an imported key's check

**2027-01-06 · one reader who had written none of the code · some 25 minutes · commits b9439d7c and 0097caea**

**Result:** Three ways to slash an imported key, and none to lose one. Each was found by reading, and then shown by a test with a control, on both commits.

| Finding | It takes | Status |
|---|---|---|
| [S130](../bugs/S130.md): members that got a stop's certificate before the import's voted with no doppelganger check | an import that reaches no member, a client that still runs, and a stop. Also a `pool resume` that overlaps the stop, or one liar | Fixed |
| [S125](../bugs/S125.md): restored members whose earlier check had ended voted under a proved history that their own logs had | a member that alone sees the key live, one that dies before the first vote, a second import, and two old vaults | Fixed |
| [S131](../bugs/S131.md): a further import passed no gate, and started the key under a history that was dropped unseen | a second import that fails, dead witnesses, a takeover, and a third import with less history | Fixed |

S130 needs no restore and no takeover, and S125 no liar and no lost entry. S125 and S131 need a history that is still ahead of the chain.

## Run

All runs were in virtual time, with whole operators and a chain. No real process was attacked, and no committee of 7.
The tests show a vote beside a live key, or under a history. None runs on to a slashing.

S131 was also run with members that were restored after the second import. They signed nothing.

For each finding the reader tried a small change that only refuses more, at `b9439d7c`. With all three, the new tests passed, and so did those of four packages whose names speak of imports, histories or checks. The rest of CI was not run.
A first change for S125 also altered the words of two refusals, and so failed two tests. It was replaced, and the tests were left as they were.

## Read, with nothing found

The changes of S112, S113 and S115, beside the doppelganger check, its verdicts, the clearing, handovers, stops, erasure, the freeing of seats, backups, and the files of histories.
Those of S114, S118, L60, S99 and M105 for imported keys were read once, at `0097caea`, and only in part.

## Seen, and left

Neither was run.

- Rule 15 holds a stop's handovers, and not a certificate that is made already. A thief who has kept one may be able to give it out after a second takeover. For the key to be in service by then, its members must have been restored.
- The change that was tried for S125 takes hold only once the member has followed its log. The clearing does not wait for that, and nor does a plan that is found on the disk.

**Not read:** the code of S98 and M78, the DKG, the mender's loop, deposits and top-ups, the pool's side of exits and of `pool free`, the store, the witnesses' vote, and the models.
