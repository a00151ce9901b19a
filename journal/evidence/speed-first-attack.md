# The first attack on the speed changes

**2027-01-08 · holds**

**Result:** Liars' receipts for unread pieces cost large blocks that landed before: [M200](../bugs/M200.md), partly mended. No slashing or wrong head was found. Only large blocks were attacked by tests; a model read the rest.

## Large blocks, in virtual time

The engine's test network, on three continents, with 21 blobs and a build of 1.1 s. Each row has the same eight draws. The f liars vote for nothing, and come after the (f+1)th leader.

| Blocks lost of 8 | Members | Uplink, Mbit/s | Before warm links | With them | With `noteSpeed` |
|---|---|---|---|---|---|
| The liars only withhold | 4; 7 | 10; 20 | 0; 0 | 0; 0 | not run |
| They answer pieces unread | 4 | 10 | 0 | 3 | 0 |
| | 4 | 20 | 0 | 1 | 0 |
| | 7 | 20 | 0 | 4 | 2 |
| They answer early, and the pieces fill an unbounded queue at the uplink | 4 | 20 | 1 | 3 | not run |
| | 7 | 20 | 8 | 6 | not run |
| Downlinks of 25 or 50 Mbit/s, in five mixes | 4 and 7 | 100 or 50 | 0 | 0 | not run |

One of the two draws that are still lost landed at 3,560 ms without `noteSpeed`. That network has no TCP, which would bound the queue. Three further guards saved neither of the two blocks: leaving the f furthest streams out of the speed, adding the queue to a full stream's round trip, and going by the mean speed once f + 1 streams are full.

## Read, with no test

- The joint Miller loop: keys and signatures still pass blst's checks of subgroup and infinity first, and a weighted sum at infinity is refused.
- The alarm: `Clock.Look` finds steps and stalls from the readings themselves, and naps return if the kernel's timer fails.
- A log at rest: a failure, another tip or a new epoch brings a whole reading.
- With `two_steps` off, a member marks nothing and waits for no Second. It does decide on a quorum of marks, which f liars cannot make.
- The two changes to handovers: nothing found.

## Not tried, or not read

Shortfalls told only to some; floods and memory; peers of the release before; committees with mixed `two_steps`; the models; the signing table's arithmetic; part of the change to fitness; real clocks and snapshots.
