# Votes with no block of the epoch

**2027-01-05 · commit 532b9db · holds; the first choice, of commit 48e6957, is withdrawn**

**Result:** After an epoch's first slot, a member votes only for its own node's target. Our first choice let a node with no block of the epoch accept any target, and that signed a bad chain's target 64 times of 64.

The account of the first choice follows as it was written. [Why it was withdrawn](#why-it-was-withdrawn) comes last.

**Problem.** The simulation's seeds from 5,000,000,000 put forks and liars beside late blocks and empty slots. Of the first 4,000, 175 signed a wrong target and 8 missed an eligible duty, each through *blind* votes: those of members whose nodes had no block of the epoch.
All 175 had `own_blocks`, the only source of empty slots. In 131, more than f members were liars, on a fork or baited. In 19 of the other 44 the network was timely.

The format's rules conflict. Take four members in an epoch's second slot. A and B have no block of the epoch, and C and D name a target.

- If A and B are late by over a slot, all four are healthy. The duty is eligible, and only the target of C and D is allowed.
- If the slots are empty, and C and D are on a fork, that target is forbidden, since only two members have an excuse.

A and B see the same in both cases. With D dead, the same holds for a lone fork at C.
The misses mirror this (seed 5000000802). Two blind members and a liar decide a target, the fourth member knows better and does not sign, and the liar's partial does not make up for it.

## Options

Each ran on the same 2,000 seeds from 5,000,000,000, before the fixes below.

| A blind member, after an epoch's first slot | Seeds with a wrong target | Seeds with a miss | Possible duties landed, on a timely network |
|---|---|---|---|
| accepts any target (kept at first) | 82 | 5 | 63,093 of 64,890 |
| refuses another target once a quorum's first votes have named its own | 75 | 3 | 63,098 of 64,880 |
| refuses every other target | 0 | 77 | 62,561 of 64,869 |

The second rule gains little, and a liar that joins that quorum and then falls silent could turn it into a miss. The third is one line in `engine.onFetched`, and keeps the rule on targets.
Its price is the attestations of a committee that needs a member whose node lags behind the epoch's first block. We kept the first, which is the rule that was asked for.
The seeds went on failing, by a check named `blind-vote`.

## What else these seeds led to

- **A target was judged only once.** Consensus keeps its verdict on a value. A member that first saw a fork's value blind still voted for it after the block had come. The engine now drops such a proposal.
  We found this while reading a trace, and `TestATargetIsJudgedAgainOnceTheEpochsBlockHasCome` shows it.
  That fix has a price. In seed 5000004434, three members are late by over a slot and prepare the old target. One of them then gets the block and refuses that target, to which later leaders are bound. The seed fails the check `missed`.
- **Blind data was kept for the whole slot** (seed 5000005785). A member that had stopped waiting did not ask its node again when the epoch's first block came. It now does, after the epoch's first slot.
- **A reorg before a whole empty epoch went unnoticed** (seed 5000003089). The head event then names no root of the current lists of duties. Those lists are now fetched again.
- **The dialects can fail a check.** A build that takes head plus distance for a node's clock missed duties in 23 of 63 seeds with a node of the zero dialect, and in none of 37 without.

## Why it was withdrawn

We had read a node with no block of the epoch as a node that is late. But a node that *rejects* a bad chain shows empty slots too, so its silence is the warning.
In `scenarios/found/bad-chain.yaml`, two members follow a bad chain, and the nodes of the other two see no block. All 64 attestations of the epoch named the bad target.
That is the failure which a committee of mixed clients is there to prevent.

We had also taken the format's conflict for a law. The format's third edition removes it: a member whose node lacks the target is *behind*, and excuses the duty.
So the third option now holds, the one that refuses every other target.

| | The first choice | Now |
|---|---|---|
| `bad-chain.yaml`, by the third edition | exit 1: 56 wrong targets after the first slot | exit 0 |
| failing seeds from 5,000,000,000 | 87 of 2,000, in the table above | 0 of 300 |

The price is as we had measured it. In those 300 seeds, 246 of 8,812 possible duties were lost to nodes that were behind; the seeds are made to have such nodes.
On Ethereum a member is lost only while its node lacks the epoch's first block at the end of the next slot's wait.

An epoch's first slot stays an exception. There the target is the head, and healthy nodes differ on it whenever the block is late.
A member that lacks the block follows f + 1 members that have one, and no longer a single leader: see [split heads](split-heads.md).

Two of the fixes above went with the rule. Nothing is asked twice in a slot, and consensus now judges every value again when our view changes.
