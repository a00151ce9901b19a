# The ceremony: a leanXMSS key with no dealer

## The problem

A dealer holds the whole key for a moment, and [one leaked leaf is the key](xmss.md). So four members hash 63 million chain values on shares, one of them perhaps lying.
That takes an hour on a gigabit and days on a home line. Members will restart and be restored meanwhile, and must go on with their duties.

Every figure is from four cores of an AMD EPYC virtual machine whose other cores were busy. All four members shared those four.

## Bits for each gate

| Option | Bits | Limit at 1 Gbit/s, leaves a second | |
|---|---|---|---|
| the supplier sends the checker its part of each check | 5 | 84, calculated | too close to the aim of 80 |
| **each role sends only a linear hash of its part** | 4 | 105, calculated; 92 measured | |
| a sumcheck in place of the message to the checker | 3 | 139, calculated | not built: it needs arithmetic in a large field for each gate, and a much longer argument |

The check is linear, so a linear hash of its parts is enough, if the sender of the checked message lacks the hash's key. Each run key is unknown to exactly one role, so those keys were there already.
The checker sees a function of what it saw with five bits, so nothing more leaks. GHASH does the work, and the checker becomes the only judge. This is argued, and not proved.

The tests flip a bit in every message: 318 of a batch, 108 of a key agreement, and 120 of a whole meeting, one for each step and seat. An honest member names each lie, and none takes a wrong row.

Keccak's steps are a tenth of the CPU time. AES, GHASH and the sockets are most of the rest, so we wrote no assembly.

## Room for duties

| Option | |
|---|---|
| pause while attestations are made | halves the speed, and helps no aggregate or block |
| a setting for the rate | no default is right for both a data centre and a home |
| plain TCP | measured below |
| **a window that keeps the round trip within 25 ms of the empty path's** | needs no setting, and gives way to any traffic |

At 20 Mbit/s and 100 ms over real packets, one run each. The runs of plain TCP shared their cores with seven other runs.

| | Leaves a second | A vote's round trip, p50 and p99, ms | With 1% loss: leaves a second | and the vote |
|---|---|---|---|---|
| plain TCP | 1.60 | 166, 889 | 1.51 | 132, 835 |
| the first window | not run | | 0.19 | 102, 430 |
| **the last window** | 1.63 | 119, 154 | 0.74 | 102, 435 |

The first window took every late receipt for a queue. Its tests had no loss, and only real packets showed the collapse.
These steps were compared in virtual time, at 20 Mbit/s and 100 ms with 256 leaves. The link's limit is 2.1.

| Each row adds to the last | Leaves a second | Queue's p99, ms | With 1% loss |
|---|---|---|---|
| shrink in full at each late receipt | 1.18 | 77 | 0.25 |
| shrink by 5% at most, until lateness has lasted | 1.31 | 98 | 0.59 |
| spread the frames over the round trip, time only a receipt's newest, and wait twice as long | 1.70 | 73 | 0.92 |
| be patient only after a leap of the round trip | 1.65 | 52 | 0.82 |
| **grow by an eighth, and not a third** | 1.72 | 38 | 0.75 |

The third row is the fastest under loss, but delayed a block by 27%. Loss still halves the speed.

A relay's limits are buckets, which a round trip cannot see until they are empty. So relayed traffic has fixed rates, at half and three quarters of those limits.
Both members of a pair call each other, and prefer the direct connection. Otherwise one member behind NAT would make every ceremony take days.

## One certificate for each charter

A validator's key is never replaced. A liar that withheld its signature in two runs would hold two certificates, and could give honest members one each.

| Option | |
|---|---|
| take only a certificate that fits our present table | the liar ends a run after one member has overwritten batch 0, and another has not |
| take only the last one that we signed | the same, one step later |
| **pledge once all four have stored the whole table** | a later meeting signs the same table. A member that is restored in that moment [gets a copy](../bugs/P940.md) |

For the same reason, the pool halts all members before it has any erase, and passes on a certificate that it then finds.
A thief of the hot key can skip that look, so each member that has signed repeats it. If only one or two members come to have the key all the same, that validator gets none. It loses no stake, since that key cannot be proved or registered.

## Other choices

- **The order is a mandate that takes no record**, like an exit. A record would need a new version of the fold, and the result needs no order among records. Its field is left out when unset, so the log's entries keep their bytes.
- **Secrets of an unfinished ceremony lie beside the vault**, under a key from the identity's seed. The record is saved every thousand leaves, which a large vault should not be.
- **A batch has an HMAC of its own member.** Equal hashes alone would keep a batch that one power cut had torn alike at all four.
- **The proof of possession is made by pairwise questions**, and not in the meeting. So a liar cannot block a key that is in the vaults already.
- **The pool does not part a blocked committee by itself.** A move takes the guardian.

Not built: a thin member could stay in the checker's role, which sends almost nothing. With no pool watching, a liar can have leaves made again and again for 14 days.

## A whole key

`make whole-key` took 31 minutes, beside other tests on the same cores, with the first window. A member and the pool's command were killed at a quarter, and the ceremony went on from leaf 66,000 or so.
The key signed at leaf 262,143. The member whose status was read did 1,364 duties meanwhile and missed none, in 135 MB of memory.

The same test with 2,048 leaves copies each operator's memory and folder, in the middle and at the end. It then unmasks the table, and looks for all 655,360 values at every offset. It finds the tops, and no value that is still secret.
