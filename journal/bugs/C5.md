# C5: one operator could stall any pool command for hours

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** An operator answered each request just within the timeout, and chose how many there were: by saying that its log was empty, or by listing notices and waiting mandates.
So it stopped a whole batch at its limit, vetoed its own replacement, and outlasted the delay for a thief of the guardian.

**Cause.** `logwriter` bounded each request, and not their sum. It asked some operators one after another, and Commit waited until everybody had the log.

**Fix.** Every request is put inside `askEach` (`logwriter/budget.go`), where each operator has one budget: twice the timeout.

- Only work that the operator cannot invent adds to it, and at most 20 timeouts: entries that are new to one side, at 128 KiB/s, and our own notices. What it is given earns time once in a command.
- Operators are asked side by side. Entries and dropped entries are fetched from one operator at a time, in their order, and if that is slow from 8, 64 and 512.
  A random order was tried first. A fresh copy then followed either branch of a fork, and `TestACancellationThatMissesTheRivalBranchFails` failed by chance.
- A round of the vote waits for a fetch only as for any straggler. A witness that has been late for one timeout in all then gets 250 ms, and not 2 s.
- Nothing is spread between the handovers and Commit.
- Cancellations go out together, and not each with its own three passes over all operators.

**Cost.** An honest operator whose link carries under about 1 Mbit/s may need several commands, or a longer `--timeout`, to get a long log. What it got is kept.
`pool cancel --all` fails, after cancelling what it saw, if an operator was too slow to show all that waits there.
Before a takeover, the rival logs share 22 timeouts, so the list of what would be dropped can lack a slow operator's. That operator keeps those entries all the same.

A liar still costs a bounded time: up to one budget in each step, and one timeout in each step of a DKG or a resharing. One that delays its handover can so make the certificates late by that timeout.

**Tests.** `TestOneMemberDoesNotHoldBackTheCertificatesOfAResharing`, `TestOneMemberDoesNotBlockItsOwnReplacement`, `TestOneOperatorDoesNotHoldUpACancellationForTheWholeDelay`, and `logwriter/budget_test.go`.

**Attacked.** By reading, and nothing was found. Tried: liars in each wave, invented work, a budget spent on notices or on what waits, and a slow operator that is taken for forked.
A pool whose uplink cannot give a long log to hundreds of new operators within 22 timeouts needs several commands, which keep what was sent. That was not run.
