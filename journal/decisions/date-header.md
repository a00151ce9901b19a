# The Date header is no fine clock

**2027-01-05 · commit eb961f9 · holds**

**Result:** An operator no longer joins a node's `Date` headers into an estimate of that node's clock. It asks only whether each node has reached the slot's first second.
Of 200 snapshots aged 1.1 s, the old code missed 112 and the new code misses none. With true clocks the cost is the same: one request a slot. The code is not shorter.

**Problem.** [The old design](time.md) kept an interval for each node's clock, and narrowed it by each reading. The interval widened with time, and a cached header broke it.
So it had gained a guess about caches, a list of nodes that had leapt, and a schedule of extra readings. At `cfc4093` it still failed these:

| Case | Before | Now |
|---|---|---|
| `found/barely-ahead.yaml`: two clocks are 40 ms ahead | exit 1, 40 of 200 heads wrong | exit 0, 200 of 200 right |
| seed 3000009001: a healthy clock and a cached header | a missed attestation | passes |
| a healthy clock goes from one side of true time to the other | a start | no start |
| `max_clock_skew` is lowered between two starts | a slot that had begun was open again | it stays closed; a setting over 500 ms is refused |
| a spare behind a 5 s cache, beside a healthy node | 3 of 34 duties | 34 of 34, and a warning names the spare |
| a spare that is 1.9 s slow, or 5 s ahead | nothing named the node | the log, the status and the metrics do; `#clock=off` ends it |
| nginx 1.22 on the operator's machine, before a node that is an hour ahead | unnoticed | a warning, which `proxy_pass_header Date` ends |

## Old and new, on the same rig

Each row of snapshots has 200 of them, resumed with frozen clocks after 3 to 200 slots of uptime. Our clock was drawn from within 490 ms of true time.

| | Old | New |
|---|---|---|
| snapshots missed at the next slot, aged 1.1 / 1.7 / 3.1 s | 112 / 20 / 0 | 0 / 0 / 0 |
| the same, if the node caches its header | 165 / 101 / 0 | 111 / 6 / 0 |
| requests a slot, with true clocks | 1.01 | 1.02 |
| with our clock 3 ms ahead / 300 ms ahead / 300 ms behind | 1.1 / 1.1 / 1.1 | 2.0 / 5.5 / 3.9 |
| with a node 1.9 s behind | 2.6, and nothing is signed | 35, and each slot is 1.9 s late |
| lines of code | 497 | about 980, with the status of each node |

A clock that is ahead now delays a proposal until the node has reached the slot. The old code began up to 250 ms early.

## The choices

**The rule on slots is simple; snapshots are what costs lines.** The plain rule takes a node that is a second ahead of us for a sign of a snapshot. That has two faults.
A clock that is steadily a second behind would start again in each slot. And a healthy clock that is 400 ms ahead hides a snapshot of 1.3 s, since the node then shows the expected second.
So we keep one number for each node: when it reached the last slot, by the monotonic clock. The slot's last request is sent no sooner than a slot after that. Each slot replaces the number, so nothing fades with uptime.
`CHECK_AT_ONCE` in [the model](../../model/README.md) is the plain rule, and misses a snapshot.

**A clock that is behind needs a request before the slot.** Sending one in every slot would double the requests of a true clock. It would also fill the cache of an old Lighthouse with the last slot's second, just before we ask.
So we send one after each start and in every 64th slot, and in each slot only while they show that we are behind. Safety does not rest on them.

**`max_clock_skew` has a ceiling.** A process cannot learn the last one's setting from the disk, which may be old. So each start assumes the largest setting, and that is 500 ms.
An earlier build that ran with more is not covered, if the new build starts within a few seconds of it.

**An answer from a cache is no reading.** We could have treated it like a missing header, and gone by our own clock. But a cache does not even show that the node is alive in this slot.
[A review](../evidence/node-review.md) made one exception: `Age: 0` counts as an answer with no header, since Varnish writes that even on what it passes through.

**nginx is told by the order of its headers.** It writes its own `Date` before `Connection`, and a header that it passes on after. We cannot see the order over https, and then warn in either case.
Other proxies that replace the header go unnoticed.

**Slots that are no whole seconds** are guarded by a node only to within a second. A wider margin would mend that, but would cost duties in every scenario with such slots, and no public network has them.

## What failed

| We believed | Until | Now |
|---|---|---|
| a node that answers the slot's first request with the right second is in step with us | in barely-ahead.yaml the clocks step just as slot 0 begins. The request was late by that step, and 20 heads were wrong | a late request does not overrule the last slot |
| waiting for the expected moment is all that small steps of our clock call for | in seed 3000000174 a snapshot's clock caught up by 5.7 s in small steps, and each later slot waited for as long | steps forward add up, and over two skews are a start. Seeds 3000009441 and 8405517532 then showed from when: the beginning of the last confirmed slot |
| a start may forget all that came before it | in seed 3000004201 a second start forgot a block from the future, and a validator was slashable. The extra starts of the row above had made that likely | each start looks at the head again |
| the wait may be longer by one skew at most | in seeds 6000002258 and 6000000123, clocks 1 and 1.6 s ahead voted for an orphaned target | the wait runs from the nodes' second, however late |
| a look at our clock every 50 ms is enough | in seed 7000005532 a clock was put right 19 ms before a start would fall in the next epoch, and the start fell there | while a node is far off, we look every 2 ms around that moment |
| a clock that is far off always meets a veto | in seed 8000000026, clocks 1.08 s behind met none, and were put right 17 ms before that moment | a node that has lately jumped counts as far off there |
| one request at the expected moment shows a snapshot | in seed 8867771896 a snapshot was taken just after that request, and before the node had reached the slot. The next answer then became the new expectation. The model had left that moment out | every request is a check until the node has reached the slot, and the model has that moment |
| a node up to two seconds behind should only delay | with slots of 2 s that left no time for any duty, and the status did not say why | the bound is at most 3/8 of a slot |
| a veto can go by the last reading | a node 1.2 s ahead would gain and lose it from reading to reading. Ending it only on a contradiction kept it for a node that had been put right | it ends when a reading shows the node within both bounds |

## Not noticed

A snapshot whose monotonic clock ran on looks like a sleep, unless it missed a timer by a second. Waking several times a second would shorten that gap, and would cost CPU in every slot. We did not build it.
[safety.md](../../docs/safety.md#snapshots) has the whole promise.

## A later finding: a snapshot that sleeps through its own correction

In seed 8000000420, two members were resumed 3.3 s behind, near an epoch's edge. Their clocks were put right while they slept, since by their own clocks the edge was still over 3 s away.
They noticed the step only in the next epoch, and lost that epoch. Nothing was slashable.

An operator now also looks at its wall clock every 250 ms, through the 2 s before the edge's last 3 s. Nine seconds would cover more, but took a quiet operator from 9 to 12.5 wake-ups a slot in the test of its rest, which allows 10.
So a snapshot of over 5 s could still cost an epoch, and in seed 8907400478 three of 5.4 s did.

| Option | That seed | An idle operator's looks in 200 slots, of 2,000 allowed |
|---|---|---|
| watch the epoch's whole last slot, `7ed58673` | passes | 2,500 |
| look more often only while our clock is known to be wrong | not built: we do that already, and these snapshots had no sign of it | |
| watch from 8 s before the epoch's end | not run | 2,206 |
| **the same, and look only every 250 ms in the last 750 ms** | passes | within the limit |

In those last 750 ms the nodes' clocks put any start in the next epoch, so close looks saved nothing there. A clock that is ahead of the nodes, or far off, is still watched closely.
Only the spacing of the looks has changed, and no rule. A stall in those 750 ms may need up to 200 ms more to be noticed, within [the same promise](../../docs/safety.md#snapshots).

A snapshot of over 7 s that was put right at such a moment could still cost an epoch, until [M36](../bugs/M36.md) was fixed. One of any age still can, if the step comes within 250 ms of the last chance.

At `02dc0fa2`, all 33 searches of `clock.pml` and `snapshot.pml` ended as they should. They check the rules, and not the spacing of the looks.
11,346 new seeds of wrong clocks and 1,774 of long uptimes passed. Of 2,074 new seeds from every range, [one failed](../evidence/network-review.md#left-open), and fails without this change too.
