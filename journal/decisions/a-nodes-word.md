# Store nothing for good on a beacon node's word

**2027-01-05 · commit 5d4565a · holds**

**Result:** Genesis and the slot come from a built-in or signed chain spec. Forks and indices are asked again, limits are bounded by the clock, and a spare is not believed while the first node is healthy. A test that spoils each field of each answer in turn found four more holes, which are mended.

## The problem

An operator took its chain from the first node that answered, at each start, and kept several other answers for good. Outside reviewers showed it behind a proxy that rewrote answers.
We wrote each case as a test of whole operators in virtual time (`internal/lab/virtual/nodesword_test.go`), and ran it on `3f7ffef`, which lacks the cures.

| Case | Before | After |
|---|---|---|
| Three members come back with empty disks, and a spare with a later genesis answers a second before their own node | 8 of 8 validators slashed; 0 of 27 duties | none slashable; all land, and the status names the spare |
| An earlier genesis at one start of two members | 13 of 45 duties, until the far plan's epoch came | all |
| A far justified epoch from the pool's node during a refresh | the refresh succeeds; 14 of 54 duties | the refresh refuses; run again, all land |
| An unused index at two members | 0 of 36 | all |
| A spare lists an unknown fork, and dies | 0 of 54 | all |

## The chain spec

| Option | For | Against |
|---|---|---|
| Store what the node says at `init` | no new step | it is still one node's word, kept for good |
| A majority of nodes, or of peers | no person | two nodes have no majority, and one hosted node may serve a whole committee |
| Pin genesis and the two lengths, and let the deadlines and the sync committee's numbers follow the first node | the smallest record | those numbers would have to change under a running engine. Otherwise one wrong answer at a start lasts until the next |
| **Pin all that never changes; build it in for known networks, and have a person confirm it for others** | a node's word on it is never read again | one more step on a private network |

Only the last was built. A node is held only to the three values that count time, since clients differ in whether they give the deadlines at all.

The chain spec is an optional field of the operator record and the pool definition. A new version would have made every operator hand its record to every pool again.
With an optional field, old signatures hold, and a folder on a known network needs nothing. An older build ignores the field, and is then as unsafe as it was.

An operator with no chain spec runs and links, but has no chain, and looks at its record four times a second. So a confirmation takes no restart.
The devnet needs just that: its genesis is fixed only once every operator is linked, and its host then signs the records as a person would.

We made folders with the programs of `cfc4093`, let two validators attest, and started this build on them. After `chain-spec confirm` they attested again, and a refresh worked.
The first try failed for another reason: the slashing store had a new version, and the old one was refused. It is now read.

The built-in values of mainnet are tested against the specification's files. A genesis time is in no such file, so the test checks that each network's Fulu begins at the announced moment.

## Forks, and spares

The old rule took the earliest epoch that any node gave for a fork, so that one node which was not upgraded could not hide it. Thereby any spare could stop its operator.
Forgetting a silent node's forks cures only the spare that dies. We cannot tell a lying spare from a first node that was not upgraded, so one of the two must win.
The first node wins, and the log names the spare. If the first node is in fact out of date, we sign under the old fork. Those signatures are worth nothing, but they follow the epoch plan and cannot be slashed.

The same reasoning ended an older rule, by which the node with the newest head was asked. Between two healthy nodes that is a race of milliseconds, so a spare gave about as many answers as the first node.

| A spare's head counts | What a lying spare can do | What a slow first node costs its member |
|---|---|---|
| always (the old rule) | lose every attestation of its member, and restart it with a block from the future | nothing |
| once the wait for the block is nearly over | the same, in each empty slot; an epoch's first would spoil the plan | a later vote |
| **once the first node's head is over three slots old, by our clock** | nothing, outside a run of three empty slots | an old head for three slots, which the other members outvote |

We ran the first and the last. The price of the last on a real network, where a spare is sometimes first with a late block, is not measured.
[A review](../evidence/node-review.md) found that the last rule let a spare outvote a node that rejects a bad chain. Such a spare now gives only the head, and no source or target.

A healthy node takes about a second to build a block, and the next node is asked after 250 ms. So a spare that answered at once always won, with whatever block it liked. Its answer is now kept back for 2 s.

## Indices and limits

Looking every index up each epoch would cost 500 bytes for each seat. The list of attesters already names each active validator's key beside its index, so only the indices that it leaves out are looked up.

A signing limit cannot be held to a source before the present epoch. The pool asks for a limit some epochs ahead, and the old members must vote until then.
So the bound is that the limit's epoch is at most ten minutes and four epochs ahead, and that its source is one which a vote before that epoch can have.

## The test of wrong fields

[docs/devnet.md](../../docs/testing.md) describes it. Its calm runs show 374 fields, which make some 32,000 cases of about 2 CPU-seconds each. It found:

1. A spare that announced a block of the next slot stopped its members for as long as it lied.
2. A spare that was 20 ms sooner with the block, and named an old source, lost every attestation.
3. A wrong index from the pool's node gave a saved exit that no chain would take. Members now compare the index with their own.
4. An imported key that was given the index of another of our validators was stopped for good as a doppelganger. This change had opened that hole itself.

It also hung, on a loop that this change had opened. A forgotten index was sought again at once, so a node that contradicted itself had the vault written without pause. That now happens once in an epoch.

Reading found two more, which take commands or histories that the test does not have. A node's `Date` could carry `slashing export` years ahead.
And a key with no history took its lowest source from the pool's node, so nodes that all named a low source could have had it surround its old votes.

With the lookup of indices taken out, 4 of the 5 cases that we tried fail. With genesis taken from the first answer again, 4 of 4 do.

The whole sweep ran once, at `d8e8cb5`, on 20 machines: 32,361 cases, with nothing slashable. 24 failed. Fifteen were the fourth hole above, which `ab7141e` mends.
In the other nine, all four nodes named an old source and the committee signed it. That is a wrong vote which is not slashable, so the test was too strict, and now allows it where all members' nodes lie.
All 24 pass since. The whole sweep has not been run again.

## Wrong guesses

- We expected to compare all of a node's spec with ours. A client that gives no `ATTESTATION_DUE_BPS` would then have been refused for 0.4 ms.
- Our first test of the later genesis showed only missed duties, and we took the attack for harder than reported. The failed expectation had ended the test before the audit ran.
- We expected the sweep's cost to be in the harness. Two thirds of it is BLS.

## What is left

- The test spoils one field at a time, on a chain that finalises.
- A node that gives an imported key a stranger's index, both when the check begins and at its verdict, stops that key as a doppelganger. The key must be imported again.
- A store that an earlier build gave a far plan keeps it. Emptying `data/` is safe, and cures it.
- A spare with other forks is named in the log, and not in the status.
