# The members finish a switch by themselves

**2027-01-08 · holds**

**Result:** Once a block has a switch, no command is needed. With the pool's machine gone, a committee of four replaces a dead member in virtual time, and misses no duty. That closes [M63](../bugs/M63.md) and [S128](../bugs/S128.md).

**Problem.** [The chain orders records](chain-log.md), and nothing undoes a switch. So the former members must reach a certificate whatever has happened to the pool, and whatever their own disks have lost.
The package comments of `node/handover`, `node/dealing` and `node/doppelganger` have the rules. This page has the choices that the design left open, and the departures from it.

## Choices

| Choice | Why | Cost |
|---|---|---|
| Each party asks the others, 32 times an epoch, while a switch is due. Nothing is pushed | A former member has no link to a new one, and may have lost its vault. A call needs only the log. A restart loses nothing, since the others are asked again | One open connection for each other party. A request for each in every tick |
| A member stores its first limit only with 2 ticks left for each of the f + 1 handovers that it lacks | A limit that the others cannot follow in time stops the validator for an epoch. Whoever hands over gives the others more time | A member that is back in an epoch's last 4 ticks waits for the next. Beside a dead member of four, that cost one epoch's duties |
| The engine judges each handover, also under a stored limit | Another image of the operator may have lacked that limit, and signed on | A member behind its fence cannot repeat its promise |
| The session of a dealing names the switch's expiry | A member may drop a pending share only once no block can take its switch. So it must prove no other expiry | A late command deals again |
| 8 pending shares of a key for each hot key, and none is evicted | Evicting one could lose a share whose switch is on its way. A thief of the hot key cannot use up the next key's room | After 8 failed attempts, a key waits for their expiry |
| No member helps to prove an import | Its switch carries the history, which only the owner knows | |
| A history is heeded through the vault, and is not written to the slashing store | In the store it would hold up the handover of a second import | |
| An exit needs the guardian of both the head and the final state | Neither a reorg nor an old reading lets a replaced guardian exit | A new guardian waits for finality |

## Departures from the design

- **A history that only our own certificate has holds up the handover.** The old log could raise an import's watermark after its closing, and the successors would not inherit that. The model of the closing found it.
- **An import's check counts no epoch in which a node may still show the last signers' vote.** Some nodes count a vote in the epoch of its block. So the check begins in epoch B + 3, or one after the history's target, and for a second import one after its watermark.
  The share has a least source that covers the unchecked epochs. No sighting is excused. An import from the witnesses' log begins its check an epoch later than it used to, and `model/lastvote` has both.
- **Pending shares from the old log never expire**, since they have no expiry.

## What is not known

- A member that gets a certificate for a later epoch than the switch's first, before it has handed over itself, stops at once. With f others faulty that may cost the rest of the epoch. No test shows it.
- The cost of the questions was not measured for thousands of switches at once.
- The vault is now version 3, which earlier releases refuse. So an operator cannot go back.
