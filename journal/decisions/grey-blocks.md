# Blocks beside slow links, slow nodes and lagging nodes

**2027-01-10 · holds, but for [M2300](../bugs/M2300.md)**

**Result:** Four grey cases land 79 of 80 blocks on real processes, where 5 to 55% landed. QBFT's rounds stay. Two laggards of four still cost two slots of attestations in an epoch.
[Lending](lending.md) and [trailing envelopes](trailing-envelopes.md) have entries of their own.

## The problem

Our faults killed, cut off or lied. A stress of `3fefb753` made machines slow or half broken, and a committee then landed fewer blocks than a plain client would have. A study traced each loss.

| Event | Blocks | Cause |
|---|---|---|
| one uplink 650 ms slow, beside a dead member | 6 of 20 | The round trip was measured at 750 to 820 ms, and the timer capped it at 500. So the first turn ended at 1,483 ms |
| every node takes 0.6 s a request | 1 of 20 | Up to three requests for the sync status lay on the path: as the slot began, before the build, and before the signature |
| two nodes lag 30 s, or one beside a dead member | 10 of 22 orphaned | A laggard cannot check a bid on a parent that it lacks, and left the good round just before the f + 1 votes came. After round f + 1, its own stale block passed |

## What was built

| Change | What it gains by itself |
|---|---|
| No cap on the hop. Liars cannot raise a quorum's trip above an honest member's | slow uplink: 6 of 24 blocks, then all |
| A *stale* parent, which our node had as its head before a head of a later slot, gets no Prepare however many others vote (`qbft.Barred`). A laggard stays for f + 1 votes. Doubts about another branch lapse once all have led, or late | two laggards, or one and a dead member: 12 of 24 orphaned, then none. Two and a dead member: 13, then none |
| The block is asked for after 100 ms with no answer, or at once if the node was slow last time. The status is asked for beside it, and again every 750 ms. A decided block waits for no answer | nodes of 0.6 s: 6 of 24, then all |
| The status is asked for beside a vote's data too | nodes of 0.8 s: 46 of 48 attestations, then 96 of 96 |
| Dead members count among the f faulty leaders. Beside f of them, a member that has voted leaves only with another | 400 ms beside two dead of seven: 20 of 24, then 48 of 48 |
| A dead member's last round trip no longer counts towards the quorum's | 650 ms beside a member that dies *after* it was measured: 9 of 12, then 12 |
| The wait for the last offers ends six hops before the block is due | two uplinks of 650 ms: 12 of 24, then 18 |
| A leader's first sign of life is awaited by the trip to that leader | the same: 18 of 24, then 24. At 500 ms, 19 and then 24 |
| A member whose vote has failed once takes a parent that it lacks, and a lender leaves a stale round at once | two laggards and a frozen node: the simulation's seed 14000000443 lost its block, and lands it |

These are whole operators in virtual time on three continents, with builders and a block of ours in every slot. `internal/lab/virtual/greyblocks_test.go` has short forms.
With real processes, one run each and before the last four changes: the slow uplink landed 20 of 20, both lagging cases 20 of 20, and slow nodes 19 of 20. That one loss was the run's first slot, which had no early reveal.
A second run with all changes landed 20 of 20 over the slow uplink, and through slow nodes.

The study let a slot's first word serve the signature. We keep asking, so a node that answers at all still stops its member within a sixteenth of a slot and two requests' time. `model/partials` found the second: an old answer can overtake a newer one.

`model/blocks` searches the votes with every mix of fresh, lagging and silent nodes. The study searched three rounds, in 47,963,926 states. The tests search two, and `make deep-blocks` three. Each of twelve controls breaks a property.

## What it costs

Two laggards and a liar of four now sign no block, where they signed one that was orphaned. A parent older than eight heads cannot be barred.

## What is left

| Event | Blocks | Why |
|---|---|---|
| three laggards of four | 8 of 24 | They are a quorum, and see what they would if the fourth were on a fork |
| three of four uplinks slow by 650 ms or more, with a build of 1 s | none | The Prepares, the Commits and the partials each need a slow hop. Only a partial before the decision would fit. [Fewer slow links](slow-leaders.md) cost nothing |
| three of four nodes frozen past the deadline | none | One member's word on the time may be a liar's. Plain clients land a quarter |
| 650 ms that begins with the slot, beside a dead member | 11 of 12 | No earlier round trip shows it |

## The timer that was not taken

In the study's *patient timer*, a member that has voted leaves a round only once a quorum has answered with no result. It is [grey-blocks-timer.patch](grey-blocks-timer.patch), of 137 lines, which goes on [the study's trial of all fixes](grey-blocks-trial.patch), which goes on `3fefb753`.

| The study's figures, on two or three seeds | Of | `3fefb753` | Its fixes | With the timer |
|---|---|---|---|---|
| a slow uplink that begins with the slot | 48 | 11 | 29 | 34 |
| 400 ms beside two dead of seven | 56 | 23 | 48 | 56 |
| two liars of seven on five continents: `mixed` | 84 | 79 | 79 | 82 |
| the same: `equivocate` | 84 | 81 | 81 | 83 |

It needs repeated votes, and loses `TestMixedBlocksBesideTwoDeadMembersLandWithRoundTripsOf400ms`. Lying leaders cost it 4f + 4 hops, or 6f + 4 if timed perfectly, where they cost 3.25f + 4 today.
Its first form could deadlock: the model found a member that commits without a Prepare, and strands the rest. The model's last four controls are that timer's.
We took its idea only beside f dead members. No liar is then left to abuse it, and every round needs the same members.

## Weighed by the study, and left

| Idea | Why not |
|---|---|
| Parallel candidates with endorsements | Endorsements are not exclusive, so a liar can still split the exclusive vote. It needs new frames and n times the bytes |
| Leaders ranked ahead | That is a second agreement |
| Signed, relayed votes | Bodies, offers and partials would need relaying too. Links that route cover every duty |
| OBFT | Its draft lets a leader's equivocation, or nodes that differ on validity, lose the slot. Only its first section was read |

## Wrong guesses

- That the slow uplink needed a new timer. One line landed all its blocks.
- That this line was enough. The case kills its member before any round trip is measured. One that dies later left its short trip in the quorum's.
- That shorter rounds would help beside liars. They landed 19 and 21 of 28, where the longer ones landed 27 and 28.
- That a zero root could stand for "no block of our own". Test chains have such parents.
- That `sync.OnceValue` could share the status's answer. It waits under a mutex, which stops virtual time.
