# The DKG: making and remaking shares

**2027-01-04 · commit 30c8510 · partly replaced**

**Since then:** every deal travels as a justification does below, and the pool's log has taken the place of its registry. See [pool-log.md](pool-log.md). The cryptography holds, and the times are from before: [dkg-cost.md](dkg-cost.md) has later ones.

**Result:** One protocol creates, reshares and imports keys, with the pool as its coordinator. It made 40,000 validators on 600 operators in 73 s.

**The problem.** A trusted dealer sees the whole key. We need keys that were never whole, 40,000 at a time with a different committee for nearly
each, made by operators that go on signing meanwhile. That takes a distributed key generation (DKG). Any party may crash, and up to f members of a committee may cheat.

## The protocol

A new key comes from Pedersen's key generation with proofs of knowledge, as in FROST (Komlo and Goldberg, 2020). A resharing is the verifiable
redistribution of Wong, Wang and Wing (2002). An import is one deal by the staker. These differ only in who deals, what its secret must be, and
how the deals are mixed, so they are one piece of code. A last dealer can bias a Pedersen key by aborting; Gurkan and others (2021) show that BLS
stays secure all the same, so we did not pay for the extra round of Gennaro's protocol.

A dealer commits by the public keys of its polynomial's *values*, not of its coefficients. That is n + 1 points instead of t, and says the same.
In return for the extra points, a share is checked by one comparison, the share keys are sums of columns, and the degree check (finite differences) is the very one
that `splitkey verify` needs. We did not build the other form, so we have no figure for it.

## Who coordinates the DKG

| Option | Why not, or why |
|---|---|
| The members agree among themselves (QBFT on the set of dealers) | One instance for each validator, with no slot to time it by, and each member must be able to resume it after a crash |
| Everything through the pool, encrypted | Simple, but a record of the pool's traffic would hold every share, encrypted, for ever |
| **The pool asks and decides; shares go over the links** | Chosen. The pool is the coordinator. It can stall a DKG, which it could anyway, and learns no secret. [links.md](links.md) says what protects a share on a link |

These were weighed on paper; only the last was built.

A *session* is one attempt to make or reshare one key. A session lives in memory and ends with the pool's connection. Nothing is resumed halfway: after a crash the pool starts a new session, with a new
random name and new polynomials, for the validators that lack a certificate. We first meant to derive the polynomials from a stored seed, so as to resume in place. That
leaves a secret on disk from which an old share can be rebuilt, and makes an honest dealer that lost its disk look like one that signed two dealings.

What must survive is written in this order, each fsynced before the next party hears of it:

1. Each member stores its share as *pending*, then signs the record, which is the session's public result. The record covers a hash of every dealing, so members that sign the same record saw the same broadcast.
2. For a resharing, the pool stores the record. Then each former member stores its signing limit and the one pending reshare that it agrees to, and signs a handover ([handover.md](handover.md)).
3. The pool stores the certificate, which is the record with the members' signatures.
4. Each member stores the certificate, and only then signs the deposit. The pool writes the deposit once *all* have answered.

## A complaint that nobody can judge

Let h be an honest member and L a Byzantine one. When h says "L sent me nothing", the pool cannot tell which of them lies. For a new key that is harmless, since the key fails either way.
For a resharing it matters. The options:

- *Need every new member.* Then one Byzantine member blocks the replacement of a dead operator, which we must be able to do.
- *Go on with the largest set in which no member accuses another.* This was the first design. On paper it loses a validator to one Byzantine member: in a refresh of 4, L withholds
  from h and accuses h. Dropping either looks the same. If h is dropped, two honest members and L hold the shares, and nothing is signed or reshared without L ever again.
- *Have the dealer publish the disputed share*, as Pedersen does. Then a pool that can cut links collects every share.
- **The member files a complaint, and the dealer answers with a justification: the same deal again, through the pool, encrypted to a key made for that one complaint.** Chosen.
  A dealer that keeps silent is disqualified. If the justification is bad, the member discloses that key, and the pool decrypts the deal and sees which of the two lied.
  An honest member discloses the key only for a bad deal that the dealer has signed, so the pool never sees a good share.

So nothing that the others say gets an honest party disqualified. `TestEveryCheatIsExcludedAndNobodyElse` tries 16 ways to cheat, on a new key and on a resharing.
One of them we nearly missed: a complaint with a key that nothing can be encrypted to would have had the *honest dealer* disqualified for not answering, so the pool tries the key first.

A member that misses a resharing gets a second session before the rest go on without it. The member is then listed as having no share, and a refresh gives it one.
At first a resharing went on as soon as a threshold of members held shares. The [review](../evidence/key-review.md) showed that one missed connection then gives one Byzantine member a veto after all, so going on with a bare threshold now takes `--without`.

## The cost

`devnet run scenarios/calm.yaml --keys ceremony` made 40,000 validators on 600 operator processes in 73 s, on 32 cores that other work shared (3e749cb; the target was 300 s).
We had guessed 45 s of curve arithmetic, and did no tuning.

The whale (30,000 seats, two cores) peaked at 360 MiB in its DKG, where 300 are allowed: it held a batch of 7,700 sessions in memory. With at most 2,048 for one operator in a batch it
peaked at 279 MiB, and with both cores at work before there is a chain it took 271 s, not 322 (one run each).

## Deposit files

The first version kept one `deposit_data.json` up to date. After a DKG that partly failed, a pool would send it, run the command again, and send the longer file: 32 ETH
twice for each validator of the first. Now each run that finishes any validator writes a new file, a deposit batch, and a validator is in exactly one batch. A pool restored from a backup cannot know what was sent, and says so.
