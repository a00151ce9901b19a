# W16: An overloaded operator signs and submits after the deadline

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** An overloaded operator signs and submits after the deadline. With 30 operators on one core and a build that logged each case, 956 timely signatures were submitted late, by up to 2.9 s.
Of 137,391 partials, 11 were computed late and 3 sent late, by 74 ms at most. Breaks P5 of [the promises](../evidence/promises.md).

**Cause.** `outbox.try` in `node/driver` checks no deadline before its first try, and a partial's frame has none in a link's queue.

**Lead.** Have `Driver.submit` drop what is overdue when it gets its processor, and tell the tracker so. Give a partial's frame a deadline in the link's queue. A pause just after the last look at the clock cannot be closed.

**Tests.** Marked as expected to fail: `TestAnOverloadedOperatorSubmitsNothingAfterTheDeadline` (`internal/node/driver`). It shows the late submission. No test shows the late partial yet.
