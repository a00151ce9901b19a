# After a takeover, no key moves without a new mandate

**2027-01-05 · holds**

**Result:** A takeover closes every open move and begins a new chain of mandates. One gate stands before each new mandate that gives seats.
The price: what was open must be ordered again, `pool apply --dropped` always needs the guardian, and v0.1.0 cannot follow a new takeover.

**Problem.** [Dropped entries](dropped-entries.md) had had fix after fix, and eight more bugs lay there: S9, L11, L12, L13, L15, C6, T1 and T9.
The log went on as if the dropped entries had never been, and the commands guessed, case by case, when that was unsafe.

## The log

The log cannot know what was dropped. It can only stop trusting what came before.

| Option | |
|---|---|
| A new order, by which the guardian opens the log again | Not built. It takes version 3 of the mandate, so no operator of v0.1.0 could read any later mandate. And its signer knows no more than the command that drafts it |
| Witnesses refuse the old moves and mandates | Not built. Members deal by their own log, before any witness votes |
| **A takeover closes every move, and is the head of a new chain** | Chosen. Every reader of the log holds to it. All that touches a key then takes a new signature |

Such a takeover names its kept entry as its previous mandate. v0.1.0 named none, and refuses a notice that names one, so no two builds read one log differently.
A takeover that names none folds as it always did. For those logs `overruled.go` still ends the moves that a dropped entry had ended.

## The commands

`gate.go` has four rules, and checks them before each draft, since a takeover can come in the middle of a command.

1. No key is touched while a sharing, a watermark, a retirement, a bar or a label can come back.
2. A key is held while a dropped sharing has its next list of members, even if that sharing cannot come back yet.
3. No key is imported anew until 2f+1 of the witnesses from before each takeover have said what it has dropped, or are retired.
4. Until then no key is reshared whose members may have forgotten a handover ([S18](../bugs/S18.md)).
   Nor is such a key reshared while a replaced guardian's dropped entry has its next generation ([S23](../bugs/S23.md)).

The second holds single keys, because a sharing may never be able to come back, and must not stop the pool for good.

`pool apply --dropped` orders only what members may have acted on, what that needs, the evictions and the labels. Signing all dropped mandates again would bring L15 back: the hot key could stop between a move and its withdrawal.

The status lists a dropped mandate until the log has a later one on the same keys, operators or setting.

[`dropped.pml`](../../model/pool/README.md#droppedpml) has the log's rules and the gate's first two, and breaks a property without any one of them.

## Left open

- A command that reaches nobody with the dropped entries, from a folder that has lost them, passes the first two rules. It passes the third once the guardian has retired the lost witnesses: see [S27](../bugs/S27.md). `pool create` passes at once: see [L21](../bugs/L21.md).
- After a takeover the hot key can still log a later watermark for a sharing of the log, as it can at any time.
- `pool apply --dropped` brings back all that it shows, or nothing. A person cannot leave out one sharing.
