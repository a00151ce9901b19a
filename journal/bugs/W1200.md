# W1200: `pool izar check` passed beside deposits that waited

**Status.** Fixed. Found by a developer, by reading.

**How it showed.** With a top-up of a full target in the chain's queue, the check passed. The chain credited it before the fork, and exited a source for lack of room. The check also passed while a first deposit waited, whose validator nobody could register.

**Cause.** The check read balances, and not the queue of deposits. The simulated chain credits a deposit at once, so no test had a queue.

**Fix.** While the chain takes registrations, the queue is read before the accounts. Top-ups count as stake, and a first deposit is the fate `deposit_queued`. The first attempt counted only the pool's own top-ups: seed 93 of 1,500 drawn pools had a stopped source whose top-up took the room. So the queues now count for each validator that a registration names.

**Cost.** One reading of the queue for each check, plan, request and status between Heze and Izar.

**Test.** `TestTheCheckCountsDepositsThatWait`, `TestDrawnPoolsPassTheCheckOnlyIfAllStakeCrosses`.
