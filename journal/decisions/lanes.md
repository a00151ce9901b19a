# Arithmetic in lanes, and a large operator's start

**2027-01-08 · holds**

**Result:** With AVX-512 IFMA a partial costs a fifth as much, and a collector's check just over a third. Both targets of density are **missed or not shown**: the cost that is left is consensus for each committee.

## The problem

Curve arithmetic was about 30% of all samples in an eighth of storm, the lab's chain included. The joint Miller loop and the table for every operator were built already.

## Each gain by itself

`go test ./internal/base/tbls -run XXX -bench Duty`, on an AMD EPYC whose other cores were busy. Medians of three, in µs.

| | Without lanes | With |
|---|---|---|
| 64 partials from a table | 5,646 | 1,189 |
| a table and 8 partials | 1,015 | 468 |
| a check of 1 signature; of 4; of 64 | 1,461; 2,369; 11,029 | 535; 1,162; 4,713 |
| a check of 64 forgeries | 121,752 | 42,927 |
| finding a liar among four partials | 9,908 | 3,563 |

On any processor, a collector no longer hashes a root that the signer has hashed (300 µs), or compresses a signature in order to decompress it. 64 forgeries take 73 checks for 127.
None of these was timed by itself in a whole run.

## The options

| Option | Verdict |
|---|---|
| Eight checks, one in each lane | Not built. Most collectors have one or two to check |
| **Chosen:** the six coefficients of one element of Fp12 in the lanes | It helps a single check. Miller's loop also gives the check of the subgroup |
| Incomplete formulas | They need an argument about which keys meet a special case. With one reduction for a sum of products, the complete ones take about as many multiplications |
| C with intrinsics, in the history | As fast: 1,156 µs for 64 partials. But the project is in Go. Its check of constant time had to step through the machine code, which took 87 s |
| **Chosen:** Go on eight generated kernels | A test reads each of their instructions |
| Lanes for logs, certificates and the lab's judges | No. Operators must agree on those whatever their processors, and a judge should not share the product's code |
| `fdatasync` in a preallocated store | Not built. It would save some 55 µs a commit. But the store notices by its size that somebody has put an old copy in its place, and the lab's corrupted byte would mostly fall among the zeros |
| A cheaper hash to the curve | Not built. It is now as dear as the table |

## A large operator's start

We had guessed that arithmetic limits such an operator. In a quarter of `scenarios/bench/leviathan.yaml` (125,000 seats; all 40 operators on four cores), the lanes alone changed nothing: 50.9% landed before, and 50.6% after.
The operator stood still for over a second in slot 0, which counts as a start, and was then fenced.

| Cause | Share of its CPU | Change |
|---|---|---|
| Each new link got a count for each imported key, with a hash of its sharing | 25%, and most of the garbage | large peers compare a summary first |
| Each status hashed every sharing | 6% | once for each state of the vault, and so is the count |
| Reports from the largest peers | 9% | the sample passes over them |
| One answer with 500,000 reports stood still for over 2 s, and each such start brought new requests | nothing landed, with four operators of that size on a core each | it goes in parts. That run was not repeated |

| Run, once each, on four cores | Landed | CPU a duty, ms | Largest operator, MiB |
|---|---|---|---|
| a quarter of leviathan, before | 50.9% | 4.6 | 611 |
| the same, after | 88.3%: 53% in slot 0, and 99.97% later | 3.7 | 505 |
| an eighth of leviathan, before the answers in parts | all | 3.8 | 280 |
| 75 operators, 90,000 validators | all | 3.3 | 76 |
| 75 operators, 125,000 validators | 91.5%: 75% in slot 0, and all later | 4.1 | 91 |

The two later runs that failed had no CPU left: some 4,000 duties of 4 ms fill four cores until the deadline. 2,500,000 validators on 32 cores would need 1.6 ms a duty.

## What is left

- The whole of leviathan has not been run.
- With 500,000 seats and one core, opening the vault took 36 s, and peaked at 1,575 MiB. The operator then had 1.3 GiB at slot 0, and 2.3 GiB once it counted as overloaded.
- The engine's start, 22 s there, runs on the loop. It counts as a stall, so the start is placed at its end.
- A seat takes some 2.3 KB, of which the certificate has 0.9.
