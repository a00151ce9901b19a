# Handing a validator over while it runs

**2027-01-04 · commit 6ecce24 · holds, except that [formats](formats.md) replaced the gob encoding, and the fence through a handover: see [epoch-plan](epoch-plan.md). [members-rules](members-rules.md) replaced how limits are chosen, and when shares are erased**

**Result:** Old shares sign only under a signing limit that their holders have stored, and new shares sign only over it. The simulation handed over 8,951 validators in 1,600 seeds with no violation.

A resharing leaves two sets of shares of one key. Each set alone makes signatures, and the two committees may have no member in common, so
no slashing store sees both. The two must never both sign for an epoch. That must hold with up to f Byzantine members in each committee, and the change must need no restart.

## The argument

A *generation* is one set of shares of a key. A generation has a *low watermark*, and in the end a *signing limit*. Each of the two is a source, a target and a slot. What lies under
such a line cannot conflict with what lies over it: targets and slots differ, and the later vote's source is no lower.

1. A former member sets its generation's signing limit. Under the lock of its slashing protection, the member takes the highest of: the limit that the pool asks for, its store, its fence,
   its own generation's low watermark, and the end of this epoch. From then on the member signs nothing above that limit. The limit is in its vault before it signs a *handover*, which states the limit.
2. The new generation's certificate has 2f + 1 handovers, and its low watermark is the highest of their signing limits.
3. A signature of the old shares has 2f + 1 signers. So f + 1 of them signed a handover, one of those is honest, and the signature lies under the new low watermark.
4. The new shares sign only over that low watermark. Since a signing limit includes its own generation's low watermark, this carries through any number of generations.

Step 3 is about all that the honest member ever signed, also what its disk has lost. That is why the signing limit includes the fence, which
covers every signature that exists or could be completed ([fence.md](fence.md)).

**Where the argument ends.** A member whose vault is restored from before its handover has forgotten the promise, and so has a resumed snapshot. Byzantine members, members that signed no
handover, and such restored members together must be fewer than 2f + 1. With f Byzantine members and f absent, one old backup is enough to break that, until a peer tells the restored member of
the certificate, which peers do as soon as a link is up. The fence does not help here: on a finalising chain the fence is gone after an epoch.

## The fence through a handover

The catch-up counts on f honest signers among the other members *of the same generation*. We first meant to keep one tally of answers for each key, and reset it when the generation changes.
That is not enough. Suppose that a member of both generations signs with the new share, and comes back with an old vault and an old store. It asks the old members, who
signed nothing lately, so its fence comes down. Now it answers a member of the new generation, honestly and too low.

So a tally belongs to one generation, each low watermark in an answer names its generation, and an answer about another generation counts as missing. The store stays one
low watermark for each key, so promise 2 holds across generations.

A member stops asking once f + 1 others say that their low watermarks are final. A peer may say so before it has the new seat, so that now counts
only for generations about which the peer really answered.

## The source is limited too

A low watermark on the target alone would let the new committee vote from an earlier source, around the last old vote. But a signing limit on the source is a guess about the future.
Too low, and the old members miss their last votes. Too high, and the new committee cannot attest until the chain justifies that epoch, which on a chain that does not finalise is the worst time.
So the pool asks for the handover's epoch less two while the chain finalises, and else for the justified epoch. A member raises that only to what it may have signed.

## In the running operator

- **One cluster holds both generations.** A cluster is the engine's table of who sits in which committee. A duty finds its generation by its epoch. A cluster for each epoch was the other way. That cluster would be rebuilt at
  an epoch's start, and early frames and the catch-up would each need to look in two. It was not built.
- **The engine takes a new cluster only while it has no task**, at the slot's end at the latest. No task sees its committee change, and other validators lose nothing.
  The signer takes the new cluster at once, and checks each request against the generation's bounds by itself.
- **Duties are fetched for every seat that we hold**, whether or not its generation signs now, and the engine leaves out those that are not yet or no longer ours.
  An early selection for the new committee's first two slots is made by the former members, so only their nodes subscribe. That can cost an aggregate.
- **A share is erased** in the next generation's first epoch, at the first pause between duties, once our clock and every beacon node's are in that epoch. Erasing rewrites the vault.
  It does not reach backups, freed disk blocks, or memory that Go has not yet reused.
- **A malformed seat stops no other validator.** That seat's validator is left out, in all of its generations, with an error in the log.
- **Our clock is compared with each pool's members separately.** We first counted all seats together, and a review showed that one pool could then seat us with members of its own making,
  outvote our clock, and stop us for every pool. Signing now stops if one pool's members are against our clock and no pool's agree with it. A fence that a wrong clock put up comes down if any one pool's members agree with our clock. (We first asked for all pools, and one dead committee then kept the fence up: P6 in [review.md](../evidence/review.md).)
- **A validator's index is stored** once a beacon node names it, unless another of our validators has that index. At first it was stored for good, so a node that lied about one cost duties, with no command to forget it.
  Since `4846cf0` the operator looks an index up again when a list of duties gives it to another key (P5 and P8 in [review.md](../evidence/review.md)).

## The doppelganger check on an imported key

Before an imported key signs, the chain must show no activity of it for two whole epochs in a row. The Beacon API tells only of the current epoch and the last, so we ask about the last in every slot, for votes that
reach the chain late. An epoch does not count if our node was down, if we restarted, or if the validator was not active: a key with no duties is quiet wherever it runs.
So a key that is imported before its activation misses its first two epochs. A key under this check is not given to the engine at all.

## What was run

The simulation plays the pool and the operators' key managers over real share databases, in half of the seeds from 2,000,000,000 on. The new committee is the same members, one new, mostly new, or another size.
A third of the pools ask for no signing limit at all, Byzantine members state a limit of zero and go on signing, certificates come up to four epochs late, and lost disks may bring back the first vault.
The check *overlap* fails if the old shares signed anything over the new low watermark, or could have with the Byzantine members' shares. The exception is a threshold of shares that old vaults had freed from their limits.

The first 1,600 of those seeds show no violation. They hand 8,951 validators over, and 2,202 duties after that had to land, and did
(`devnet soak --from 2000000000 --seeds 1600`).

| Planted bug | Check | Caught by seed 2,000,000,000 + |
|---|---|---|
| the signing limit is ignored | overlap | 69 |
| the signing limit is whatever was asked for | overlap | 25 |
| the signing limit covers the store, but not the fence | overlap | 296 |
| the new committee ignores the low watermark's source | slashable | 61 |

The bug about the source survived 1,500 seeds at first. Chance never offered a surrounding vote to a new committee with empty stores, so the simulation now stages that case on purpose.
A fifth bug, an answer that counts for any generation, survives 1,500 seeds. Only a test of the engine catches it. The Spin models know nothing of handovers.

With real processes (`e2e/replace_test.go`, at 8 operators and 450 validators, run once), a dead operator was replaced in 311 committees in 7 s beside a Byzantine member.
No committee with at most f faulty members lost an attestation. That Byzantine member lied in the duties, and not in the DKG.

## Memory

These figures are for the gob encoding, which [formats.md](formats.md) has since replaced.

The share database keeps each seat's certificate, which the plain key files before it did not. For 30,000 seats with all signatures that is 51 MiB of live heap. Saving and opening it, on a busy machine:

| | File, MiB | Allocated by a save, MiB | By an opening |
|---|---|---|---|
| one gob | 56 | 418 | 417 |
| a gob for each validator | 56 | 179 | 302 |
| and keys and signatures as plain bytes (4a5bb39) | 38 | 143 | 198 |

Gob writes a byte array element by element, in one and a half times its size. A heap over 64 MiB now also gets less than its own size as room for garbage.

In four slots of whale.yaml with a dealer, whose certificates have no signatures, the busiest operator's peak went from 129 to 155 MiB (one run each).
It listens 0.3 s after its start, against 0.7 s with the JSON file (three starts each), and then takes some 0.1 s over its seats. That is with the lab's light password cost.
After a DKG the whale peaked at 317 MiB (d2f931e, one run), over its target of 300. A save then held the contents twice, plain and encrypted; they are now encrypted in place.
[dkg.md](dkg.md) has the whale's later figures. Every change rewrites the whole vault, which at that size takes about half a second.
