# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses.

| | |
|---|---|
| [main-job.md](main-job.md) | the job, its number, its target, and the baseline |
| **Safety** | |
| [fence.md](fence.md) | when to catch up, and all that we got wrong about clocks |
| [slashing-store.md](slashing-store.md) | our own log, against bbolt and Pebble |
| [rounds.md](rounds.md) | round timers that fit a deadline |
| **Keys** | |
| [ceremony.md](ceremony.md) | making and remaking shares, and settling who lied |
| [authority.md](authority.md) | who may ask an operator for what |
| [handover.md](handover.md) | changing a running validator's committee, so that old and new never both sign |
| [vault.md](vault.md) | secrets at rest, with one password derivation |
| [placement.md](placement.md) | seating validators within capacities and labels |
| [exporting-history.md](exporting-history.md) | why an export goes by the clock, and not by the disk |
| **Checks** | |
| [simulation.md](simulation.md) | the deterministic simulation, what it found, and the planted bugs |
| [judging-every-duty.md](judging-every-duty.md) | the simulated chain's extra duties, and Prysm's client as its witness |
| [interop.md](interop.md) | real operators on a chain of Prysm and geth, and who judges them |
| [review.md](review.md) | independent reviews of the promises, and their findings |
| [last-check.md](last-check.md) | each promise, held against records of the final code |
| [key-review.md](key-review.md) | the independent review of ceremonies and authority |
| [power-cuts.md](power-cuts.md) | real power cuts in the middle of signing |
| [key-faults.md](key-faults.md) | liars, kills and power cuts in the middle of ceremonies |
| [punctual-faults.md](punctual-faults.md) | making the devnet's faults fall on time |
| [endurance.md](endurance.md) | a rolling restart, and 2,048 slots of faults in search of leaks |
| [newcomer.md](newcomer.md) | a first trial from the README alone, as an ordinary user, and what it stumbled over |
| [last-read.md](last-read.md) | reading all the code as its next maintainer, and the bugs that this found |
| [ten-minutes.md](ten-minutes.md) | fitting the tests onto two cores |
| **Speed** | |
| [comparing-designs.md](comparing-designs.md) | the method, and the sum of the gains |
| [first-round.md](first-round.md) | a leader against none |
| [votes.md](votes.md) | signed votes against unsigned |
| [collectors.md](collectors.md) | all members against f + 1 |
| [checking-partials.md](checking-partials.md) | pairings against consistency checks |
| [signing-from-a-table.md](signing-from-a-table.md) | many shares on one message, in constant time |
| [a-cheaper-table.md](a-cheaper-table.md) | halving a partial's cost again, and where the rest of clusters' CPU goes |
| [wasted-pairings.md](wasted-pairings.md) | what really slowed the whale |
| [cost-of-a-message.md](cost-of-a-message.md) | what a frame and a wake-up cost |
| [million.md](million.md) | from 40,000 validators to a million |
| [last-benchmark.md](last-benchmark.md) | `make bench` on the final code, and what makes a slow run slow |
| **Plumbing** | |
| [pages.md](pages.md) | the status page and the report: bounded in size, and what looking at them showed |
| [links.md](links.md) | 510 links a process |
| [duties.md](duties.md) | aggregates, sync duties, builders and large blocks in the one pipeline |
| [beacon-client.md](beacon-client.md) | a thin client, and the simulated chain |
| [failover.md](failover.md) | several beacon nodes: when to ask the next, and whose clock counts |
| [outcomes.md](outcomes.md) | why a duty was missed and through whose fault, what that costs, and a scorecard that liars cannot use |
| [settings.md](settings.md) | one table for flags, variables and the file; versions that had not been raised |
