# Handing a validator over while it runs

A resharing leaves two sets of shares of one key. Each set alone makes signatures, and the two committees may have no member in common, so
no slashing store sees both. They must never both sign for an epoch, with no restart, and with up to f liars in each.

## The argument

A *term* is one generation of shares. It has a *floor*, and in the end a *ceiling*. Each is a source, a target and a slot. What lies under
such a line cannot conflict with what lies over it: targets and slots differ, and the later vote's source is no lower.

1. A former member *caps* its term. Under the guard's lock it takes the higher of what it is asked, its store, its fence, its own term's floor and
   the end of this epoch. From then on it signs nothing above that. The ceiling is in its vault before it signs a release.
2. A certificate has 2f + 1 releases, and its floor is the highest of their ceilings.
3. A signature of the old shares has 2f + 1 signers. So f + 1 of them released, one of those is honest, and the signature lies under the floor.
4. The new shares sign only over the floor. Since a ceiling includes its own term's floor, this carries through any number of generations.

Step 3 is about all that the honest member ever signed, also what its disk has lost. That is why the ceiling includes the fence, which
covers every signature that exists or could be completed ([fence.md](fence.md)).

**Where it ends.** A member whose vault is put back from before its release has forgotten the promise, and so has a resumed snapshot. Liars, members that never
released and such members together must be fewer than 2f + 1. With f liars and f absent, one old backup is enough to break that, until a peer tells it of
the certificate, which they do as soon as a link is up. The fence does not help here: on a finalising chain it is gone after an epoch.

## The fence through a handover

The catch-up counts on f honest signers among the other members *of the same term*. We first meant to keep one tally for each key, and reset it when the generation changes.
That is not enough. A member of both terms signs with the new share, and comes back with an old vault and an old store. It asks the old members, who
signed nothing lately, so its fence comes down. Now it answers a member of the new term, honestly and too low.

So a tally belongs to one term, each floor in an answer names its generation, and an answer about another generation counts as missing. The store stays one
floor for each key, so promise 2 holds across terms.

A member stops asking once f + 1 others say that their floors are final. A peer may say so before it has the new seat, so that now counts
only for terms about which it really answered.

## The source is capped too

A floor on the target alone would let the heirs vote from an earlier source, around the last old vote. But a ceiling on the source is a guess about the future.
Too low, and the old members miss their last votes. Too high, and the heirs are mute until the chain justifies that epoch, which on a chain that does not finalise is the worst time.
So the pool asks for the handover's epoch less two while the chain finalises, and else for the justified epoch. A member raises that only to what it may have signed.

## In the running operator

- **One cluster holds both terms**, and a duty finds its term by its epoch. A cluster for each epoch was the other way. It would be rebuilt at
  an epoch's start, and early frames and the catch-up would each need to look in two. It was not built.
- **The engine takes a new cluster only while it has no task**, at the slot's end at the latest. No task sees its committee change, and other validators lose nothing.
  The signer takes it at once, and holds each request to the term's bounds by itself.
- **Duties are fetched for every seat that we hold**, in office or not, and the engine leaves out those that are not yet or no longer ours.
  An early selection for the heirs' first two slots is made by the former members, so only their nodes subscribe. That can cost an aggregate.
- **A share is erased** in the first lull of its heir's first epoch, once our clock and every beacon node's are in it. Erasing rewrites the vault.
  It does not reach backups, freed disk blocks, or memory that Go has not yet reused.
- **A malformed seat stops no other validator.** Its own is left out, in all of its terms, with an error in the log.
- **Each pool's members judge our clock apart.** We first counted all seats together, and a review showed that one pool could then seat us with members of its own making,
  outvote our clock, and stop us for every pool. Signing now stops if one pool's members are against our clock and no pool's are for it. A fence gives way if any one is for it. (We first asked for all, and one dead committee then kept it up: P6 in [review.md](review.md).)
- **An index is stored for good** once a beacon node names it, unless another of our validators has it. A node that lies about one costs duties, and there is no command yet to forget it.

## The watch on an imported key

It must be quiet for two whole epochs in a row. The Beacon API tells only of the current epoch and the last, so we ask about the last in every slot, for votes that
reach the chain late. An epoch does not count if our node was down, if we restarted, or if the validator was not active: a key with no duties is quiet wherever it runs.
So a key that is imported before its activation misses its first two epochs. A watched key is not given to the engine at all.

## What was run

The simulation plays pool and desk over real ledgers, in two of four seeds from 2,000,000,000. The heirs are the same members, one new, mostly new, or another size.
A third of the pools ask for no ceiling at all, liars promise zero and carry on, certificates come up to four epochs late, and lost disks may bring back the first vault.
Its check *overlap* fails if the old shares signed, or with the liars' could have signed, anything over the floor, unless old vaults had made a threshold free.

The first 1,600 of those seeds show no violation. They hand 8,951 validators over, and 2,202 duties after that had to land, and did
(`devnet soak --from 2000000000 --seeds 1600`).

| Planted bug | Check | Caught by seed 2,000,000,000 + |
|---|---|---|
| the ceiling is ignored | overlap | 69 |
| the ceiling is whatever was asked for | overlap | 25 |
| the ceiling covers the store, but not the fence | overlap | 296 |
| heirs ignore the floor's source | slashable | 61 |

The one about the floor's source survived 1,500 seeds at first. Chance never put a surrounding vote in front of heirs with empty stores, so that is now a plot.
A fifth bug, an answer that counts for any generation, survives 1,500 seeds. Only a test of the engine catches it. The Spin models know nothing of handovers.

With real processes (`e2e/replace_test.go`, at 8 operators and 450 validators, run once), a dead operator was replaced in 311 committees in 7 s beside a liar.
No committee with at most f faulty members lost an attestation. That liar lied in the duties, and not in the ceremony.

## Memory

The ledger keeps each seat's certificate, which the old files did not. For 30,000 seats with all signatures that is 51 MiB of live heap. Saving and opening it, on a busy machine:

| | File, MiB | Allocated by a save, MiB | By an opening |
|---|---|---|---|
| one gob | 56 | 418 | 417 |
| a gob for each validator | 56 | 179 | 302 |
| and keys and signatures as plain bytes (4a5bb39) | 38 | 143 | 198 |

Gob writes a byte array element by element, in one and a half times its size. A heap over 64 MiB now also gets less than its own size as room for garbage.

In four slots of whale.yaml with a dealer, whose certificates have no signatures, the busiest operator's peak went from 129 to 155 MiB (one run each).
It listens 0.3 s after its start, against 0.7 s with the JSON file (three starts each), and then takes some 0.1 s over its seats. That is with the lab's light password cost.
After a ceremony the whale peaked at 317 MiB (d2f931e, one run), over its target of 300. A save then held the contents twice, plain and sealed; they are now sealed in place.
That run has not been repeated since. Every change rewrites the whole vault, which at that size takes about half a second.
