# A large pool's status, and a newcomer's start

**2027-01-10.** The targets at 400,000 validators and 2,000 operators were 3 s and 500 MiB for `pool status`, and 15 s for a new operator's start. **All three are missed.**

`go run ./bench/scale -validators 400000 -real 0 -rows status,hold`, on three cores of a shared Xeon with IFMA, which also answered for the chain and all operators. That is about half as fast as the machine of the manual's 7.5 s and 66 s.

## Status

| Three runs each, alternating | Wall, s | CPU, s | MiB |
|---|---|---|---|
| before | 13.3, 14.8, 14.4 | 21.6, 24.1, 23.0 | 953, 938, 964 |
| with no list of stakes until Izar is near | 13.7 (profiled), 12.6, 13.6 | 22.8 (profiled), 20.3, 22.2 | 592, 583, 582 |

The status unpacked and kept every validator, for a forecast of Izar that it then did not make. The gain ends once Heze has come, Izar has a date or the pool has a leanXMSS key.

What is left is spread wide:

| | CPU, s | What would cut it |
|---|---|---|
| the accounts, as JSON | 6.1 | a decoder without reflection. The Beacon API has no SSZ for a list of validators |
| the rewards, as JSON | 1.4 | the same |
| the collector | 2.8 | less garbage from those |
| 2,000 handshakes | 2.6 | nothing, for a command that runs once |
| the members' holdings | 2.2 | it could run beside the accounts, which would save wall time on more cores |
| asking them again for their condition | 1.2 | skipping the second glance in a single look |
| the password, the snapshot and the founders' signatures | 0.7 | |

Of the live heap, 145 MB are the validators' summaries, 60 the log's pages, 54 the accounts and 75 the answer with the rewards.

The new commands, once each, in the same pool, whose committees are random: `pool waves` took 9.1 s and 461 MiB for 246 waves, and `pool plan` of 1,000 took 9.2 s and 527 MiB. The plan looks for colours twice, at 1.1 s each. A pool that has colours pays 0.3 s.

## A newcomer

A newcomer checks each switch's proof, since a bad one voids its record and so changes all that follows. That is a hash to the curve, a key's check and a Miller loop for each validator. The pool's own first fold does the same, and took 375 s of CPU.

`BenchmarkVerifyAggregate`, ten records of 256 keys and their set-up, in CPU seconds, alternating:

| | |
|---|---|
| blst | 2.70, 2.68, 2.64 |
| each of IFMA's eight lanes runs Miller loops of its own | 1.87, 1.84, 1.85 |

That is 31% less, and nothing on a processor without IFMA. A whole start was not timed again. By proportion the 66 s would be about 46.
A record is now also cut into up to 32 parts, where it was 16, so that a large machine's cores all have work. That was not measured.

| Way to 15 s | Why it was not built |
|---|---|
| the hash to the curve in lanes too, which is most of what is left | it needs square roots and an isogeny of our own, and a wrong one splits the readers of a log. It should come with an attack on it |
| taking the verdicts from f + 1 peers | a new rule of trust, which needs a model first. A newcomer has no committee, and so no f |
| checking only the newcomer's own validators | a record counts whole or not at all, so the dependencies spread over the log |
