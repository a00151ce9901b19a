# A key's whole life, read after the fixes since c99aaf23

**2027-01-05 · one reader who had written none of the code**

**Result:** One way to two certified committees, three ways for a witness to vote twice, and one way to lose a key. Two are fixed, one is narrowed, and two are open.
The tests use the real key managers and log keepers, in virtual time. None of them runs a chain or resumes a real snapshot.

| Finding | Where it lay | Status |
|---|---|---|
| [S18](../bugs/S18.md): restored members hand a key over a second time | Between the clearing, which lets them hand over, and the takeover's gate, which trusted them to remember. Another reader found it too, and had a chain slash it | The gate refuses it while the members show as fenced. The rest is open |
| [S19](../bugs/S19.md): an old word of the guardian let restored witnesses fork the log | A witness judged the word's age by its own old log | Fixed |
| [S20](../bugs/S20.md): a vote lost with no start | Between the catching up and the dropping of idle logs. And the duties took a stall for a start, where a witness did not | Fixed |
| [S21](../bugs/S21.md): a snapshot whose clocks show nothing | A witness asks no beacon node for the time | Open |
| [L20](../bugs/L20.md): the proof in a stop's stale draft | No fix had touched it | Open |

The reader also marked what is left of [C8](../bugs/C8.md), and restored [one test](changed-tests.md#the-witnesses) that the fix of S7 had emptied.

## Read, with nothing found

- **An unread log.** No caller of `brief`, `StateSoon` or `StateInMemory` takes it for an empty one. No doppelganger check ends, nothing is freed and no hot key is obeyed without it. Certificates and the clearing wait for it.
- **Catching up.** An answer names the nonce, and counts only with its head. A liar's lock needs 2f + 1 prepares. An answer from before a change of witnesses cannot hide that change.
- **Limits.** A limit that comes from a certificate waives rule 6 only for a watermark that 2f + 1 members have promised. A superseded share has no limit, and waives nothing.
- **Pending shares.** None is dropped by a log from before its dealing, or after a takeover.
- **Vouches.** A pool's vouch clears nobody. A person's clears all, and rests on that word.
- **A stop.** It needs the former generation's certificate, and its limit covers every sharing of that generation.

## Seen, and left

- `--without` gives the guardian's word for a silent witness, and its help does not say so.
- A witness that catches up takes entries and locks, but no notices. So beyond f faults, a restored one may obey a replaced hot key or miss a cancellation.
- A witness that has not caught up still counts for a member's clearing. That is the first row of what no rule can close.

**Not read:** the DKG's arithmetic, deposits and exits, the files of backups, the pool's store, and most of `pool apply --dropped`.
