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

`gate.go` has three rules, and checks them before each draft, since a takeover can come in the middle of a command.

1. No key is touched while a sharing, a watermark, a retirement, a bar or a label can come back.
2. A key is held while a dropped sharing has its next list of members, even if that sharing cannot come back yet.
3. While entries may be unseen, no key moves without evidence that it has no other members.

The second holds single keys, because a sharing may never be able to come back, and must not stop the pool for good.

`pool apply --dropped` orders only what members may have acted on, what that needs, the evictions and the labels. Signing all dropped mandates again would bring L15 back: the hot key could stop between a move and its withdrawal.
Each such move names the one sharing that may close it ([S46](../bugs/S46.md)).

The status lists a dropped mandate until the log has a later one on the same keys, operators or setting.

`dropped.pml` has the log's rules and the gate's first two, and breaks a property without any one of them.

## Unseen entries

The third rule was once two, which had fix after fix: [S18](../bugs/S18.md), [S23](../bugs/S23.md), [S24](../bugs/S24.md), [S27](../bugs/S27.md) and [L21](../bugs/L21.md).
Both let a key pass unless they saw a sign of danger, and other commands lifted them on the side. Now a key passes only on evidence.

Entries may be unseen until 2f + 1 witnesses have shown what they have dropped: of those before each takeover, and of each list that a dropped entry or lock names. They count by identity.
One that knows that it has lost entries does not count ([S39](../bugs/S39.md)). The witnesses of a takeover that only a note has must answer too ([S31](../bugs/S31.md), [S50](../bugs/S50.md)).
A hearing in the folder remembers the answers, under the hot key's signature, so that those witnesses may leave later.

| Until then | Needs |
|---|---|
| a new key | a ticket from after the takeover. Such a ticket ends in the takeover's number |
| a move, a stop or a standing rule, for members from before the takeover | 2f + 1 members that say they are cleared, and have no signing limit |
| the same, for members that the log has only since | 2f + 1 members that have no signing limit, and do not call their shares older ([S32](../bugs/S32.md)) |
| an import | nothing can show that a key was never imported |
| a lock that is to come back | the same as its move |
| after two takeovers, a logged change with no certificate | the same as its move, from its former members ([S100](../bugs/S100.md)) |

A generation that has come back is from before, and so is any imported key that was never reshared: the log cannot show that its import is new.
An open move is no evidence, so a command asks again before it deals one ([S45](../bugs/S45.md)).

Where evidence lacks, the command writes the keys to a file and orders nothing. `--risk-slashing` takes such a file, for one command, and the guardian signs the mandate as ever.

| Option | |
|---|---|
| Members that are not cleared refuse to hand over | Not built. It stops no import, strands a member that has lost its share, and its way out would take a new version of the mandate. Whether a handover was certified is a fact of the past, so asking once before the mandate is as good |
| The guardian gives up named witnesses for good | Not built. Dead witnesses may have named others (S27), and one word would cover keys that nobody had thought of |
| **Evidence, or the word for named keys** | Chosen. `unseen.pml` breaks a property without any one of its parts |

The price: a pool whose witnesses are lost for good needs the flag for every import. So does one whose heard witnesses have left, in each folder that has no hearing, or once it changes its hot key.

## Left open

- The flag is not in the mandate, so the log does not show that it was given. The draft tells `pool sign`, on the drafter's word.
- A takeover that no note has and no operator shows stays unseen, if 2f + 1 of the witnesses before it answer and have never heard of it. See [S31](../bugs/S31.md).
- After a takeover the hot key can still log a later watermark for a sharing of the log, as it can at any time.
- `pool apply --dropped` brings back all that it shows, or nothing. A person cannot leave out one sharing.
