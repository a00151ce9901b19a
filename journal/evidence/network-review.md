# A review of the network, of blocks and of the speed work

An engineer who wrote none of this code read what an operator has gained since `76e97cd`.
The attackers were f Byzantine members, a stranger on the network, a hostile relay and a hostile beacon node.
Nothing was found that gets a validator slashed, releases a partial before its fsync, or pays somebody else.

## The soaks

Each ran `bin/devnet soak --for` on six machines of 8 cores, with new seeds from every range.

| Commit | Time | Seeds | Failed |
|---|---|---|---|
| `1a490c57`, before the review | 13 min | 29,102 | 5 |
| `addd5d92`, with four of those mended | 2 min | 4,049 | 0 |
| `1bee9965`, with all five mended | 8 min | 17,262 | 1, which also fails at `1a490c57` |

So about one seed in 8,000 has failed. Seed 8907400478 was [mended later](../decisions/date-header.md#a-later-finding-a-snapshot-that-sleeps-through-its-own-correction).

| Seed | What happened | The fix |
|---|---|---|
| 9077359438, a wrong target | All of a member's clocks were 490 ms ahead. It asked its node just before a late block orphaned the target, and signed that target 150 ms after its node had dropped it | An undecided member asks again if a late block may have orphaned the target |
| 8407970550 and 8407970650, missed | A clock caught up in small steps, and one step passed a slot's start. The steps so far were forgotten there. In the first seed they came back as a node's jump in the next epoch | Steps add up across a slot that was opened late |
| 6407970628, missed | Each reading of a node's clock took 250 ms, with a pause after it. A start 194 ms before the last moment was placed in the next epoch | No pause follows a slow reading |
| 9023288517, missed | All former members were down in the slot before a handover, so nobody signed the preferences. The judge blamed the successors, which cannot sign in that slot | **The judge was changed.** It now asks whether the former members were able |

## Found by reading

Each test failed before its fix.

| Finding | Test |
|---|---|
| A relay's budget went to its lines in turn. Eight keys with 16 lines each sent empty notes, and 20 votes of another key took 10 s. Each key now gets an equal share | `TestKeysWithManyLinesDoNotHoldUpAnotherKey` |
| One liar's vote for any other value cut the wait for an honest leader's bulk short | `TestAVoteForAnotherValueDoesNotCutTheWaitForABulkShort` |
| A liar could bind the next leader to a spoilt Gloas block. That honest leader was then passed over for 18 days | `TestALeaderIsNotBlamedForABlockThatItHadToProposeAgain` |
| A stranger's unenforced payment counted towards the least bid, once the rounds were stuck and the node listed no builders | `TestAStrangersPaymentNeverReachesTheLeastBid` |
| A leader never sent its bulk if another member's copy of the same bytes had come first | `TestALeaderSendsItsBulkAlthoughAnotherMembersCopyCameFirst` |

## What held

This is by reading, unless a run is named.

- **Datagrams.** Each link and direction has a key of its own from TLS, so no restart or relink repeats a nonce. A stranger gets no answer. Datagrams go only to the stream's address.
- **Tunnels.** A greeting's signature covers both keys and the process. A replayed opening never reaches `Accept`. Windows, queues and tunnels are bounded.
- **The address book.** A record's size is bounded, so no reply overflows a note. Only an operator's own signature moves it.
- **Outlines.** The body's root is computed from the checked fields, at fixed places. A forged branch gives the root of no block. The same goes for an envelope.
- **Early reveals, envelopes and passing over leaders** change no vote's rules. Every block and attestation still passes the guard.
- **Promise 2.** Gathering only delays a request to the signer, which still syncs before it signs.
- **Rule 5.** A sample changes only who is asked. A lowest source still falls only on 2f + 1 reports.
- **Fuzzing.** Eleven targets of the network, the frames and the blocks ran for 20 s each, with no failure. Ten had 33,000 to 149,000 inputs. The engine's had only 738.
- With the five fixes above, at `e74a6044`, `TestNoLeaderTakesTheFees` landed 1,024 of 1,024 proposals. They earned 99.88% of the median offer, and none paid somebody else.
  The fault scenarios passed in virtual time at `addd5d92`.

## Left open

- **A snapshot of over 7 s can sleep through the step that puts its clock right**, and so cost an epoch's attestations. Seed 8907400478 showed that at 5.4 s, and now passes.
  A timer that the kernel ends when the clock is set would need no looks at all.
- **Seed 10804381618 misses a proposal.** In a committee of 7, one member is silent, and the leader loses power just after it has decided.
  The other five decide and sign, but none holds the leader's whole bulk of 315 kB. The leader had given its go-ahead, and the judge excuses such a loss.
  But the simulation notes no go-ahead of a member that lies at any time in the run, and this leader begins to lie 143 s later. So the judge seems to be wrong. It has not been changed.
- **`TestFarCommitteesWithTwoLiarsAndSplitHeadsMissNoDuty` failed now and then.** It missed a duty in 1 of 24 runs at `1a490c57`, and in 3 of 24 at `1bee9965`.
  Each time one or two of 488 attestations were lost beside `mixed` liars. That has since been [traced and fixed](../decisions/far-rounds.md), and 287 of 287 runs passed.
- A slow reading of a node's clock can still put a start late. That fix only narrows the gap.
- A member that has decided before its node drops the target still signs it. So does one whose node keeps its first answer.

These three are from reading, and have no test:

- Whoever knows a pool's id can flood a hidden operator through its relays. [network.md](../../docs/operator.md#network) now says so.
- One peer that reports false losses has an operator send three copies of each datagram to all its peers.
- The nearest member gets a large bulk first, and a liar can take it slowly. That costs an honest leader its round if the others' own blocks are small.
