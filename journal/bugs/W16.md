# W16: An overloaded operator signs and submits after the deadline

**Status.** Fixed for submissions, and open for partials. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** An overloaded operator signs and submits after the deadline. With 30 operators on one core and a build that logged each case, 956 timely signatures were submitted late, by up to 2.9 s.
Of 137,391 partials, 11 were computed late and 3 sent late, by 74 ms at most. Breaks P5 of [the promises](../evidence/promises.md).

**Cause.** `outbox.try` in `node/driver` checks no deadline before its first try, and a partial's frame has none in a link's queue.

**Fix.** `Driver.submit` drops what is overdue each time that it gets its processor, and tells the tracker so.

**Cost.** A signature that would have reached the node a moment late, and might still have been included, is lost unless another collector submits it.

**Lead.** Give a partial's frame a deadline, in the driver and in the link's queue. A pause just after the last look at the clock cannot be closed.

**Tests.** `TestAnOverloadedOperatorSubmitsNothingAfterTheDeadline`. Marked as expected to fail: `TestAnOverloadedOperatorSendsNoPartialAfterTheDeadline`. Both are in `internal/node/driver`.

**Attacked.** By reading only, and nothing found. Each kind is dropped by its own deadline, and only the lab's liar sets `Timeless`.
