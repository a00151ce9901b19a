# W16: An overloaded operator signs and submits after the deadline

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** An overloaded operator signs and submits after the deadline. With 30 operators on one core and a build that logged each case, 956 timely signatures were submitted late, by up to 2.9 s.
Of 137,391 partials, 11 were computed late and 3 sent late, by 74 ms at most. Breaks P5 of [the promises](../evidence/promises.md).

**Cause.** `outbox.try` in `node/driver` checks no deadline before its first try, and a partial's frame has none in a link's queue.

**Fix.** `Driver.submit` drops what is overdue each time that it gets its processor, and tells the tracker so.
A frame of partials is held against its deadline at each place where it can wait: as the driver hands it on, as it leaves a link's queue, before each copy by datagram, and before a repair on the stream.

**Cost.** A signature that would have reached the node a moment late, and might still have been included, is lost unless another collector submits it.

A pause just after the last look at the clock cannot be closed. Nor can bytes be called back from the kernel, or from the stream of a relayed link. Peers drop such a partial.

**Tests.** `TestAnOverloadedOperatorSubmitsNothingAfterTheDeadline` and `TestAnOverloadedOperatorSendsNoPartialAfterTheDeadline` (`internal/node/driver`).
`TestAFrameThatFallsDueWhileItWaitsForALinkIsDropped` and `TestAnOverdueFrameGoesNeitherByDatagramNorAsARepair` (`internal/base/p2p`).

**Attacked**, for submissions. By reading only, and nothing found. Each kind is dropped by its own deadline, and only the lab's liar sets `Timeless`.

**Attacked**, for partials. `TestAnOperatorTellsItsLinksWhichFramesAreOverdue` (`internal/lab/virtual`) now holds the operator to giving its links the deadlines, also for frames of version 9.
