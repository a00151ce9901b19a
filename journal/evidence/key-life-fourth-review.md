# Proofs, notes, and the handovers that members finish

**2027-01-05 · one reader who had written none of the code · 40 minutes · the changes since `c06a5065`**

**Result:** One way to votes under an imported history, one to an export under it, one to a second committee, and one to lose a key. All four are fixed by refusing more, and the first two only where the pool logs proofs.
Each lay beside a new fix that had not reached far enough. None was caused by one. Another reader found, at the same time, two more that this one had: [S73](../bugs/S73.md)'s open move, and [S75](../bugs/S75.md)'s dropped watermark.

| Finding | Where it lay | Within the assumptions | Status |
|---|---|---|---|
| [S81](../bugs/S81.md): a refresh after a takeover started under a dropped history | Between S52's history, which only imports and checks read, and the takeover | yes | Fixed |
| [S82](../bugs/S82.md): a stop exported less than its owner had imported | The same, with no takeover | yes | Fixed |
| [S83](../bugs/S83.md): both, in a pool with no proofs | M56 | yes | Open |
| [L47](../bugs/L47.md): a stop that a takeover had closed erased the shares | S31's notes, which left stops out | yes | Fixed |
| [S80](../bugs/S80.md): members with lost logs answered for an import that they held | S28's notes, which went by the members' logs alone | no, but the known issue said that the note refuses | Fixed |

S81 and S82 need a history that is still ahead of the chain, as from a client with a wrong clock.

## Run

- Each finding's test, before its fix and after. They have the real key managers and log keepers, in virtual time. Only S81's also has whole operators and a chain. No real process was attacked.
- `imports.pml`, with the new rule and without.

## Read, with nothing found

This was at `e6be52cb`, and by reading alone. Others have since found, by running, what this reader had passed: [S72](../bugs/S72.md) in C34, [S76](../bugs/S76.md) in S31, [S77](../bugs/S77.md) in S46, and a move that M45 certifies after a takeover has dropped it. So the list is weak evidence.

- **M1 and M45.** A request that is passed on or begun goes through the pool's own judge, and needs the log's sharing and watermark. So a liar gains what the hot key had, and no more. Two certificates of one sharing end the old shares at the earlier, and a restored member that helps with the later stays in doubt. A member that has followed a takeover passes on no dropped sharing, so the gate's `Kept` holds. Erasure takes no proof that a former member brings.
- **M48 beside S21, S59 and S28.** A prepare that stands for an answer is of a round over the floor. An early commit needs our own prepare of that round. Each early vote is told like any other, and two blank witnesses cannot go first for each other.
- **S52** after a takeover, with replayed proofs, and beside earlier builds. **S50, C15 and T22.**

## Seen, and left

None of these was run.

- Members that run on through a takeover end their check if it drops an interrupted second import. The guardian is shown that entry, and the import had failed.
- S53's refusal ends once the other pool has logged a stop, which may lack its certificate. Only the doppelganger check then shows that committee.
- The notes of takeovers do not hold up the finishing of a logged sharing or stop. A second certificate takes restored members, beside old witnesses that have not heard of the takeover.
- A witness of a noted takeover counts as heard even if it says that it has lost its log.

**Not read:** the DKG, the mender, exits, first deposits but for their signing, `pool free`, the pool's store, the files of backups, and the models but for `imports.pml`.
