# The engine's parts

**2027-01-05 · commit feac94a · holds**

**Result:** The engine has a type each for a task's consensus, its round timer, its collector and the inbox. The simulation's traces of 150 seeds were the same before and after, byte for byte.

**Problem.** The engine was one type with 90 methods, and any of them could touch any field. Six places asked in their own words whether we may act.
The method `due` both answered a question and set the alarm, so some callers dropped its answer. Fractions of a slot or a deadline stood in six packages.

| Part | Holds |
|---|---|
| `agreement` | one task's `qbft.Instance`, the view that values are judged by, and the parsed blocks |
| `roundTimer` | when a phase began, and the rules for its end. It sends nothing |
| `collector` | the partial sets that wait. Only the tasks that we collect for have one |
| `inbox` | the held frames, and each peer's allowance |
| `stepper` | what the parts share: the present moment, the alarm, the actions and the counters |
| `permission.go` | five conditions, and which of them each act needs. `unmet` changes nothing, so the duty trace uses it too |
| `eth/duty/timing.go` | the fractions of a slot or a deadline |

No part has a pointer to the engine. So none can reach recovery, the guard or another task.
The round timer's own fractions stay with the timer, since they are of an instance's window, and not of the slot.

**How we knew that nothing changed.** We ran `devnet soak --from N --trace` for the first 25 seeds of each of six ranges, before and after: 2.2 million lines.
A trace has every event of every engine with its time, so a needless or missing wake-up shows.

**A wrong guess.** One trace differed at first, and we looked for the fault in the engine. The two builds also differed in the simulated chain, by a merge. With the same chain, none differed.

**The tests' driver.** The engine's tests carried out its actions by hand, in a second copy of the driver. They now run `node/driver` on a platform in which work takes no time.
They still see each action before the driver does, and can withhold it.
Their alarm still rings by the member's wall clock, where a real one goes by the monotonic clock. Two tests of wrong clocks depend on the moment at which a step of the clock is noticed.
