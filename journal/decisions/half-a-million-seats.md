# 500,000 seats on two cores

**2027-01-08 · commit e9c522e9 · holds, but misses the target for memory**

**Result:** `scenarios/bench/leviathan.yaml` landed all of its 266,016 duties, where it had landed 94.0% and 48.8%. It took 2,065 MiB, against 1,854 before and a target of 1,536.

**Problem.** We had guessed at the first slot's plans. A profile of the large operator at full size showed that they were only a part.

- **The garbage collector took two thirds of its CPU in slot 0.** A slot makes 350 to 400 MiB of garbage, and a heap of 1.2 GiB had room for 150. Near its limit, Go makes each goroutine mark the heap in proportion to what it allocates.
  The guard's maps and the store's table grew just then. One step of the loop took 1.24 s, which counts as a start. That start was not proven, and beside the liar the operator could not adopt its plans, so it lost the epoch.
- Writing the later slots' plans took another second of the loop.
- In every slot, each alarm advanced all tasks (0.66 s), and each submission searched the queue of pairings (0.38 s). The loop had 2.8 s of work, and thousands of duties were agreed too late.

## Runs

Each ran once, on 32 cores with no IFMA, with a dealer's keys. All but the first and the last had a profiler in the large operator. The changes were measured in two groups, not one by one.

| Code | Seed, slots | Landed | Missed in slot 0 | Peak, MiB | The cores' wait for their host, s |
|---|---|---|---|---|---|
| before | 9310, 16 | 94.0% | not counted | 1,854 | |
| before | 9310, 16 | 48.8% | 11,078 | 2,874 | under 90 |
| a quarter of the heap for room; the guard's memory taken at the start; a slower review; 50 ms between sweeps | 9310, 16 | 99.58% | 1,095 | 2,089 | 100 |
| half of the heap; 100 ms between sweeps; one search of the queue for many duties; less garbage from collectors | 9311, 35 | 99.993% | 0, and 38 in slot 1 | 2,439 | 120 |
| the same | 9412, 16 | all | 0 | 2,065 | 24 |

With a quarter for room, a collection still began in slot 0. With half, none did. In slot 3 the sweeps fell to 0.28 s and the whole loop to 1.9 s. The run of 35 slots missed nothing in its second epoch.

## Options

| Option | Why not |
|---|---|
| Excuse a stall during a collection | A snapshot can be taken during one |
| Keep the small room, and so 1.8 GiB | It loses duties, which outranks memory |
| The wide room from the start on | The start's garbage would fill it, and nothing is in a hurry then |
| Certificates off the heap | Not built. They are some 660 of the 1,310 MiB that live, so this is the way to 1.5 GiB, and it would also shorten each collection |

**The slower review has a price.** The plans of later slots reach the disk up to one deadline later. An unproven start in that time has to adopt them. An operator with under 800 attesters in a slot does what it did.

## What is left

- Two cores are 70% full until the deadline: 1.5 s for partials, 1.5 s for pairings, and 1.9 s for the loop. In two slots of the last run the operator did not finish its own part, and other collectors made up for it.
- Most of the pairings seem to check a known liar's partial, when an honest member's is late.
- Opening the vault alone peaks at 1,575 MiB. Building the engine takes over 10 s in one step, and counts as a second start.
- The scenario has attestations and blocks only. With aggregates and registrations, a slot's garbage may not fit the room.
