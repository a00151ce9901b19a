# A member regains its leaves on the others' word

**Problem.** Under Izar, a block's leaf signed only in a process and a generation that were older than the leaf. Restarts in turn and refreshes so cost about half of the blocks: [M859](../bugs/M859.md), [M860](../bugs/M860.md).

| Option | Cures | Leaves |
|---|---|---|
| Hand over only at a period's edge. Not built | a refresh | every restart. A move waits up to 8 epochs, and each key has its own edge |
| The keeper's stamp covers the record of uses. Not built | `splitkey restart` and a worker's crash, even beside a dead member | a reboot, a stop of the service, a lost disk, a refresh and a move |
| Two others confirm that a leaf is unused. Modelled | all | a leaf with two uses, in 287 states |
| **All three others confirm it** | any start, with any disk, and a refresh or move | a start beside a faulty member: [M1160](../bugs/M1160.md) |

We chose the last, since one rule serves a start and a new seat, and trusts no disk. [model/xmss](../../model/xmss/README.md#older-leaves) has the rules.

In 24 drawn runs in virtual time, members were killed, paused and restored in turn, and no leaf had two uses. The 16 with no liar landed all 288 possible blocks. The 8 with a liar, which gives no word, landed 14 of 88.

**Wrong guesses.** Each is now a control.

- A word of the next slot seemed enough for every lane. But preferences are signed again for an epoch, with the same randomizer. A peer could complete the forgotten use after its word.
- Words seemed to add up across a handover. But one restored leaver can still speak for the former generation, and knows nothing of the newcomer's uses.
- The coin shares already show which leaves a member offers, so no new frame seemed needed. But those come only with a duty, and by then a second member may have restarted.
