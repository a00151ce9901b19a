# What a large DKG costs

**2027-01-05 · commit f35d0b5 · holds**

**Result:** whale.yaml's DKG takes 0.66 of the time that `59370f2` takes on 32 cores, and about 0.8 on 8. **The target was 0.5, and is missed.**
While a pool of 32,000 validators is at work, a small operator peaks at 65 to 70 MiB, where it took 95. Two minutes later it holds 32 to 35 MiB, where it kept 90.

**Problem.** With the pool's log, every deal is sealed, signed and checked by the pool too. That made the DKG a fifth slower than at `59370f2`, and every operator held the whole log twice over.

But for [one series](#on-32-cores), all runs are on one quiet machine with 8 cores, with whale.yaml's 40 operators and skew. The whole scenario takes five minutes there, so the alternated runs have fewer validators.

## Time

| 8,000 validators, one run each | Seconds |
|---|---|
| `59370f2` | 73.3 |
| With the log (`76e97cd`) | 88.3 |
| **Each point checked once** | **60.4** |
| And the deals exchanged in lanes of 256 (`8bcca87`) | 59.5 |
| And the next batch dealt while this one is logged (`66fac96`) | 60.8 |

**Each point once.** A member checked each point of a dealing when it came, and again when it added the dealings up. Now it keeps the checked points, as a `tbls.Commitment`.
Only the first t points get the check of the subgroup. They fix the polynomial, so each later key must be exactly what their differences give, and then lies in the subgroup too.
A dealer computes its own keys in the same way. A proof's nonce is computed and compared, and so needs no check of its own.
Members and the pool accept and refuse just what they did. The pacing of deals had gone already, when the deals moved into the pool's connections.

Two smaller cuts have no figure of their own:

- The pool compares a request's key with the seven encodings of small order, where it used to encrypt to that key.
- A key manager looked at all of its seats after every entry. It now rests between looks, for nine times as long as the last took, and two seconds at most.

**A wrong guess.** A first profile showed the machine half idle, so we built lanes and dealing ahead. But that profile took in the slots after the DKG. During the DKG the cores are some 85% busy.
With the whale as the bottleneck they gained nothing either: 23.8 to 27.9 s with both, and 25.8 s without. Dealing ahead also brought a bug: a renamed method left a handover's retry doing nothing, until `TestARestartDuringAHandoverStopsNoValidator` failed. We removed both.

| Seconds, alternated | `59370f2` | `f59a319`, with the lanes | Ratio of the medians |
|---|---|---|---|
| 4,000 validators | 34.8, 35.8, 34.6 | 28.3, 28.7, 26.5 | 0.81 |
| 2,500, the whale held back | 39.5, 38.8, 37.5 | 27.2, 27.9, 23.8 | 0.70 |

On 8 cores the whole machine is the bottleneck. The second row imitates the 32 cores on which the whale is: the whale gets half of one core, and all else the other seven.
The whole of whale.yaml took 387 s at `76e97cd` and 286 s at `128e067`, which had the lanes (one run each). We did not run it at `59370f2` on this machine.

**Why not half.** Of the CPU that is left, 42% is BLS, 27% is Ed25519 and X25519, and 14% is Go's runtime. Most of the second part came with the sealed deals, and the pool's CPU is twice what it was.
Our next idea is to seal and sign all deals between two operators in one request together, and to check a request's shares and proofs in one random sum. By count that saves a third. It changes the evidence against a cheat, so it needs a review.

## On 32 cores

The whole of whale.yaml's DKG, alternately on a quiet machine with 32 cores, on seeds 9101 to 9103. Every run exited 0.

| | Seconds | CPU of the whole run, s | The whale, MiB | Waited for the host, s |
|---|---|---|---|---|
| `59370f2` | 284.6, 284.3, 277.8 | 1,948 to 2,051 | 280 to 282 | 8 to 14 |
| `8280831` | 187.0, 196.3, 182.2 | 1,907 to 2,017 | 270 to 278 | 2 to 11 |

The ratio is 0.66 for the medians, and 0.69 for the worst pair. The CPU is the same, and only ten of the cores are busy: the whale's two set the pace.

## Memory

| MiB, the smallest operators of whale.yaml (some 400 to 700 seats), one run each | Peak | After the DKG |
|---|---|---|
| `76e97cd` | 95 to 96 | 90 to 96, still after three minutes |
| **`128e067`** | **65 to 70** | 59 to 62 for a minute, and **32 to 35** from 90 s on |

1. **An operator keeps no decoded entries.** It reads one from its file when a peer asks for it. A log of 40,000 validators takes 22 MiB, where it took 33. After one refresh it takes 29, where it took 51.
2. **The log gets no room to double.** The price is more collections while a log is in memory.
3. **A dropped log's memory goes back at once.** The collector runs only when the heap is full, so a quiet operator had kept it.
4. An entry is encoded once for its checks, where it was three times. A witness copies the state twice for an entry, where it did three times.

**What is left.** calm.yaml, whose 161 MiB began this, peaked at 130 MiB at `4e40286`. That was one run with partials recorded, beside other work: it landed every duty, at 20 ms of CPU each. The folded log is still in memory for up to two minutes after a start or a command, and whoever has the pool's id can keep it there by asking.
An operator with 300 seats in a pool of 40,000 is over 35 MiB for that time. To fold only its own seats would end that.
