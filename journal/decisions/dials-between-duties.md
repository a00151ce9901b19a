# Dials between the duties

**2027-01-10 · holds**

**Result:** When 667 operators restart on 32 cores, the next slot lands 97 to 99.8% of its attestations, where it landed 63 to 95%. On a contended host, later runs landed only 42 to 95%: see [the runs](../evidence/tenfold-on-one-machine.md).

## The problem

`bench/tenfold.sh 667` missed its stressed p99, with 1,041 ms. Of the 1,800 or so attestations that took over a second up to slot 24, 1,276 were in the slot after the restart, and 429 in the next two.
A profile of all cores showed why. The 176,000 links take over 700 CPU-seconds, and the duties about 20 in each slot. [The dialler](one-dialler.md) doubles its pace for as long as handshakes take under 100 ms, so it keeps a machine just full. A vote then waits that long at each hop.

## The options

| Option | Verdict |
|---|---|
| A stricter test of a quick handshake, or of our wait for a processor | Not built. The kernel prefers a process that has slept, so each operator sees less of a queue than there is. Any limit would also slow a quiet machine |
| Derive the busy times from the needs that the dialler knows | Not built. It learns them last after a start, when they matter most, and with short slots it would never be free |
| **The operator names a rush: a slot's first third, and all of a start up to the end of its first duties. Dials that are not due wait** | the table below |
| **A due dial waits too, if it keeps its least lead of 16 s** | Those still took 15 of a rush's 128 CPU-seconds in TLS alone. Its gain by itself was not measured |
| Hold the next slot's dials too, after a start | Not built. They would have 8 s, and would all begin together in a narrow pipe |

With up to 64 peers nothing waits, since all their handshakes take a sixth of a second.

`SLOTS=6 RESTART=1 bench/tenfold.sh 667`, alternating, with a profiler at 19 Hz. The change is the third row alone.

| Seeds 9741, 9742, 9743 | defaf691 | With the rush |
|---|---|---|
| attestations of the slot after the restart, of 2,084 | 1,312; 1,971; 1,854 | 2,076; 2,013; 2,079 |
| their p99, ms | 3,155; 2,452; 3,086 | 1,371; 1,957; 1,193 |
| the next slot's p99, ms | 1,108; 1,179; 1,134 | 732; 1,014; 809 |
| the one after that | 1,360; 1,060; 1,056 | 844; 803; 809 |
| idle CPU-seconds in those two rushes, of 256 | 40; 38; 34 | 156; 134; 151 |
| stressed p99 of some 230 duties, ms | 2,449; 906; 965 | 969; 924; 940 |
| the cores' wait for their host, s | 32; 1; 3 | 2; 4; 3 |

## What it costs

The last links come some seconds later, and until then the operator's peers do not count on it for `--can-stop`. `bench/pipe.sh` names no rush, so it does not show this rule.

## What is left

The four seconds before the first slot are still full: the end of the starts, the duties' lists, and that slot's own links. Killing 667 processes takes 30 CPU-seconds, and opening their vaults 60.
`startcheck.Leisure` has a rush of its own, which begins earlier. The two could be one.
