# One log for the pool, decided by witnesses

**2027-01-05 · commit a4c0e0c · holds**

**Result:** Every decision of a pool is an entry in one hash-chained log, which 4 to 13 of its operators decide. Each generation of a key has one list of members, however many copies of the pool run at once.
The guardian signs mandates and can stay offline. A stolen hot key gets no share and no exit. A stolen guardian must wait out a delay, in plain sight, before operators of its own get a share.
The price: changes wait while over f witnesses are down, and an operator holds some 30 MiB more while a large pool is at work. [dkg-cost.md](dkg-cost.md) has what a key's creation costs.

**Problem.** Nothing ordered the pool's decisions. Each copy of the pool's folder had its own registry, and caught up by asking the operators what they held. That had needed fix after fix, and still failed with every operator honest:

| With the old code | What happened | Test now |
|---|---|---|
| Two copies import at once | two committees for one key | `TestTwoCopiesThatImportAtOnceGiveEachKeyOneCommittee` |
| Two copies replace at once | the members handed over to two committees, and the validators stopped for good | `TestTwoCopiesThatReplaceAtOnceStopNoValidator` |
| A resharing is finished after its new shares were lost | the old shares were erased | `TestAResharingWhoseNewSharesAreLostErasesNoOldOne` |
| A thief with both keys opens a resharing to made-up members, and hangs up | "the thief has 20 of 20 whole keys", in under a second (at `d202e5e`) | `TestAThiefOfBothKeysGetsNoShareUntilItsOperatorsHaveWaitedInPlainSight` |
| Another pool names a peer under our newcomer's id | "we have no record of operator 5, or one with another identity" (at `d202e5e`) | `TestAnOperatorOfAnotherPoolCannotSquatAnID` |

The rules are in [the comment of `keys/poollog`](../../internal/keys/poollog/doc.go), and [safety.md](../../docs/safety.md#the-pools-log) says what they assume. [members-rules.md](members-rules.md) has a member's side, and [pool-commands.md](pool-commands.md) the pool's.

## Who decides

| Option | |
|---|---|
| A lock or a database that all copies share | Not built. A restored copy, or a thief's, does not use it. Operators must be able to check the order themselves |
| Two thirds of all operators acknowledge each entry, on top of the head that they have pinned | **Our first idea, and wrong.** In a model, two writers split the acknowledgements and nothing ever moves again, with nobody faulty. And restores, one at a time, put two rival entries in force, with no liar. It has one step, so an operator that has acknowledged can never safely change its mind |
| A contract on the chain | Not built. Every change would cost gas and wait for finality, and the commands that matter most are those for a chain that does not finalise |
| QBFT among the operators, as for duties | Not built. It needs timers, leaders and links among witnesses that share no committee, for something that happens a few times a week |
| **A few witnesses vote in Tendermint's two steps, and the command leads** | Chosen. A witness only answers: it has no timer, no link to another witness, and no catch-up at a start |

With 13 witnesses and a tenth of all operators down, over 4 witnesses are down 0.65% of the time. With 4 witnesses, over 1 is down 5.2% of the time. So a pool takes as many as it can.

**A round's number is the time**, and witnesses refuse one over a minute ahead. With plain counters, a thief could take the highest number and jam the vote for good. Hot keys and takeovers are numbered alike.

**The writer waits two seconds for stragglers, once.** To wait for every witness would let one slow witness add its timeout to each of a large command's 314 entries.

## What an entry holds

Measured by `BenchmarkReadingALargeLog`: 40,000 validators on 600 operators, with 13 witnesses, on a shared machine.

| | On disk | In memory, in use | Idle | To read it again |
|---|---|---|---|---|
| After the keys are made | 9.2 MiB | 22 MiB (at first 33) | 0.3 MiB | 0.32 s |
| After one refresh of every key | 18.8 MiB | 29 MiB (at first 51) | 0.3 MiB | 0.64 s |
| With certificates in the entries (computed, at 1,420 bytes each) | 54 MiB more for each resharing of every key | | | |

So entries hold digests. One names at most 256 validators, and fits one small frame between peers.

Duties need none of the folded log, so an operator drops it from memory after a minute or two without use. It still pays for that time at each start.

At first the process paid about three times the table's figure. In calm.yaml with a DKG (e826a09, one run) an operator peaked at 161 MiB, and the busiest at 126; before the log the peak was 55.
That run's 314 entries take 12.1 MiB decoded and 20.6 MiB folded, and the operator lets its heap double before it collects.
A bare process that takes those entries under the same rule, and makes garbage, goes from 19 to 115 MiB, and back to 20-22 MiB once the log is dropped (three runs).
So the log explains about 96 of the 106 MiB. We have [since cut it](dkg-cost.md#memory).

The log is never pruned. Our next idea is to fold, at an operator that is no witness, only the validators that it has a seat in.

**The price of digests:** the hot key can log a sharing that nobody holds. Three rules make that harmless.

- The log goes by ticket, and not by public key. Otherwise a made-up "new key" could squat a key that was about to be imported.
- `State.Find` compares the sharing itself with the mandate, whenever a member or a command uses one.
- Any generation but the first can be dealt again, so a made-up one cannot hide a real one that has lost its shares. At first only the two newest could: [drawn histories](../evidence/pool-histories.md) found keys that this left stopped.

We weighed having the witnesses check the members' receipts instead. That is 160,000 signatures at each witness for the same pool, and a Byzantine member's receipt proves nothing anyway.

## Deals go through the pool

Deals used to travel over the operators' links, which a session had to set up first. That is how a pool could plant a peer under another's id. Now each deal is sealed to a key that its receiver has made for that one deal.
[dkg.md](dkg.md) had rejected this, since a record of the pool's traffic would hold every share, encrypted. But those keys are never stored, so no later theft opens such a record.

A session of four took 20 ms of CPU over all parties, and now takes 30 ms (one run each). The pool's part is about 4 ms, which is three minutes of one core for 40,000 keys.

## How a notice gets in

A new hot key, a cancellation and a takeover must reach operators that still obey a thief's key. And a stranger must cost an operator no more than one signature check ([strangers.md](strangers.md)).

| Option | |
|---|---|
| The guardian's keys open the connection | The guardian would have to be online |
| The caller shows its mandate before TLS | Any stranger could then cost 16 signature checks |
| **A reader key, derived from the pool's id** | Chosen. Whoever knows the pool can read its log, and bring what carries its own proof |

So the reader key is public, and we first missed what follows. Its connections shared one room with the hot key's, and anybody could have crowded the pool out. Each key now has rooms of its own,
and after a reader's request all readers wait nine times as long as the work on the log took.

## A takeover needs endorsements

The design had each operator wait out the delay by itself, and then follow the takeover. But an operator that is new, or back from a backup, would then wait three days for each takeover in the log's past.
Now the takeover's own witnesses wait, and 2f + 1 endorsements make it an entry that anybody can check. To skip the delay takes three admitted operators, and a thief who has those need not wait anyway.
An operator that holds a cancellation still refuses the entry. If a cancellation races with the endorsements, some operators are left behind, and a later takeover collects them.

## Operators' ids

| Option | |
|---|---|
| Derive the id from the identity | An id has 32 bits, so a squatter finds a matching key in about 2³² tries. And scenarios number their operators from 1 |
| Ids of 64 bits or more | Every frame, log line and page would carry them |
| **An id counts only within its pool, and links go by identity key** | Chosen. An operator gives a peer a local id if two pools clash |

A committee's id now covers its members' identities. It had also chosen the first leader, and the lab's lies, so tests with fresh identities began to differ from run to run. Both now go by a hash of the ids alone, as they did before.

## Wrong guesses

- **"Only a key's first resharing after a takeover can have had an earlier watermark."** A takeover can drop two generations. A restored member could then have planned a surrounding vote.
- **"An import's earliest watermark is the least of those that we have seen."** A restored member's log can lack a later, lower one. Both were found by reading the rules for the model, before any test.
- **"A cancellation at 2f + 1 witnesses is final."** A thief of the guardian can name other witnesses at once, and choose some that missed it. Now nothing waits on through a change of witnesses.
- **"At most f witnesses lie."** That thief can also seat two of its own among four. So the status goes on showing a cancelled mandate until two liars could no longer carry it out.
- **"A cancellation beats any second entry."** Not one that 2f + 1 witnesses have prepared, since a lock must stay finishable. A witness now says whether it has voted, and the command then reports that it came too late.
- **"A pool's definition can always hold the genesis time."** A test network starts with its first validators, so their pool is older than its genesis.
- **"A takeover can always find witnesses among the admitted operators."** A replacement retires the leaver before its seats have moved. In drawn histories, two witnesses then died, and under three admitted operators were left beside a stopped validator.
  A takeover may now name a retired operator that still has a seat. The price is that such an operator still counts towards a thief's three.

Two more came from the review:

- **"An operator's log is enough to know the guardian."** A member that had lost its log went back to the first guardian, and signed that guardian's exits. Its vault now remembers how recent its guardian and hot key were, and it serves no hot key until its log has caught up.
- **"Closing the oldest connection is fair."** One host could keep every cancellation out, by calling with the reader key. Now the host with the most connections loses one. Enough hosts could still hold a notice up, until there were [passes](passes.md).

## Checks

- `internal/keys/poollog`: each rule, with the witness restarted from its disk after every vote. 150 drawn schedules with f liars, of which 147 decide and none decides twice.
- `internal/pool/logwriter`: real keepers on real files. Four racing writers; a writer that dies after each of its first 22 requests; a fork made by restores, and its takeover; a thief that jams the vote.
- `internal/lab/virtual/thief_test.go`: both thieves against whole operators. The second test ends by letting the delay pass, and the thief then gets every key. So the test can fail.
- `mutants/log-*.mutant`: one planted bug for each guard, and each is caught. One survived at first, because its test accepted the commit's refusal in place of the prepare's.
