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

## The second try

**All three targets are still missed.** These ran on four cores of an EPYC with IFMA, beside a load of 40 to 280. So the wall times say little. The builds took turns.

| | defaf691 | Now |
|---|---|---|
| a newcomer, s | 101.6; 63.1 | 37.8 (profiled); 22.0; 28.6; 22.7; 27.2 |
| its CPU, s | 164; 159 | 67; 61; 73; 64; 74 |
| its peak, MiB | 281 | 291 |
| the status, s | 10.9; 10.7; 6.9; 12.2; 10.9; 9.9 | 8.6; 16.6; 8.9; 15.6; 9.2; 7.6 |
| its peak, MiB | 581 to 608 | 541 to 550 |

### The newcomer

| For each key, µs | blst | In lanes |
|---|---|---|
| the hash to the curve | 185 to 195 | 62 |
| the key, and its group | 53 to 77 | 14 |

By itself that took the pool's first fold from 190 s of CPU to 100, in one run each.
The isogeny needs no table: Vélu's formulas give it from three small numbers. The square roots go by the norm, with two powers in the base field.
A wrong result would split the readers of a log, so tests compare with blst: drawn messages, and keys with each flag, with x + p, and with a part of each small order. blst also writes each lifted key again, and that must give its bytes. **Nobody has attacked this code.**

The fold also goes on while up to eight proofs are checked, as if they held. A step counts once its proof and all earlier ones are judged. After a bad proof the reader folds again from there, and guesses no further, so a thief of the hot key cannot multiply its work. That gain was not measured by itself.

Of what is left, 54% are proofs and 21% the fold's one thread, of which a quarter is the node's JSON. At 61 s of CPU, four cores cannot do better than 15 s. The 1,563 mandates come first, and took 8 s with three cores idle. Without IFMA only the overlap helps.

### The status

A status in words now keeps no report of a validator with which nothing is amiss, which were 116 MB. That gains memory, and no time that we could measure.
The peak should now be the answer with the rewards, on top of 110 MB of summaries, 60 of pages and 55 of accounts.

| Way | Why it was not built |
|---|---|
| no second glance in a single look | a real operator says `Changed` to the first question of a connection, so only the benchmark's crowd would gain |
| the rewards as a stream, for about 60 MB | the doppelganger check shares that request, with its retries for an optimistic node |
| a JSON reader of our own, for a fifth of the CPU | Argon2, 2,000 handshakes and the census would still take over 3 s. That target needs `pool status` to ask a running `pool serve` |

## Measured again

**All three targets are still missed.** At 64118c582, on three cores of an EPYC with IFMA that nothing else used, but which also answered for the chain and all operators:

| | Wall, s | CPU, s | MiB |
|---|---|---|---|
| the status | 9.5; 12.3; 12.4 | 15.7; 19.8; 20.0 | 539; 534; 541 |
| a newcomer | 32.8 | 76 | 281 |

A status's 17 s in a profile were the accounts 3.6, the census 2.5, the collector 2.2, the handshakes 1.9, the second glance 1.1, the password 1.1 and the rewards 0.9. No cure of one of those comes near 3 s, so we built none. The live heap peaks at 370 MB while the rewards are read.
A run on 32 cores was ended by our own limit of 170 s, and we kept none of its figures.
