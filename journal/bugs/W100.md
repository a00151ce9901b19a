# W100: a signature could be sent to a beacon node after its deadline

**Status.** Fixed, as far as a fix is possible. **Found by** a tester of the promises, with real processes.

**How it showed.** Under stalls of up to 850 ms, one repeat of a block reached the node 174 ms late ([the eighth check](../evidence/eighth-check.md)). Breaks P5.
That run's record was not kept, so its own way is not known. But no stall is needed: beside a node that held each slot's first request past the deadline and then hung up, an operator sent its votes again, late, in 8 slots of 8.

**Cause.** The driver's look at the clock, from [W16](W16.md), was the last one. After it came the encoding, the examination of a node that had been lost, a dial, an envelope's wait for its block, a block's repeat as JSON, and the repeat that `net/http` makes when a kept connection dies.
All those were bounded only by a deadline's length from the start of the try.

**Fix.** The connection looks at the clock before each write of a submission. If one of its duties is late, nothing more is written, and the node is not blamed.
A first fix looked only once, when a request had got its connection. Beside the same node, no vote was then late in 7 slots. But under the stalls, on a busy machine, three repeats of blocks still came 49, 82 and 170 ms late, probably since a block takes many writes, and another goroutine makes them.
With the look before each write, one run of the same stalls had none of 1,346 submissions over 50 ms late. Two earlier runs with no fix had none either, so that is weak evidence.

**What cannot be closed.** A look and a write are two steps, and no write on a stream can be made to depend on the time. So a process that is stopped between them writes when it goes on, and any further look has the same gap after it.
Nor can bytes be called back from the network. The gap is now that before a request's last write, and, while packets are lost, the time that the process or the kernel needs to run its timer. What is sent then was decided, stored and signed in time, so it cannot slash.

**What the kernel holds.** A second fix discarded that when a connection was closed after the deadline. But we wait for an answer for a while, and until then the kernel sent on. So it did after an earlier close, or our death.
Now a timer looks at the deadline, and closes the connection if the node has not acknowledged every byte (`SIOCOUTQ`). And a connection that has carried a submission discards at any close (`SO_LINGER` 0).
A second reader pointed out that a stopped process runs no timer. So each write also tells the kernel how long it may send (`TCP_USER_TIMEOUT`). That is coarse, as it counts from a retransmission or a probe. It was run only on bare sockets.

**Cost.** A signature that is not written in full by the deadline, such as a large block on a slow link to the node, is lost, unless another collector submits it. One connection is closed. A signature that is on its way at the deadline is reported as late, though it may have arrived.
Such connections end with a reset. On other systems than Linux, no answer is awaited after a deadline.

**Tests.** `TestARequestIsRepeatedOnlyUntilTheDeadline` and `TestALongRequestIsNotFinishedAfterTheDeadline` (`internal/node/driver`), and `internal/eth/beacon/late_linux_test.go`.

**Attacked** at `222388e6`, on real processes, in plain and over TLS, with kept connections. A node or a spare hung up just after the deadline 8 times, and got no late repeat. After 6 hang-ups just before it, two with a slow handshake, the repeat came in time.
**One way round was found, with nobody paused.** The link to the node lost its large packets for 2 s. The operators closed their sockets, and the kernel sent on: 72 of 288 votes came late, by up to 2 s, in each of two runs. With no loss, none of 96 did.
Such bytes can be called back: on bare sockets, a close with `SO_LINGER` 0 discarded them. By reading, a write that blocks also goes on with no new look, and the gap between a look and a write is real. Blocks were not attacked.
With that close, the same run had none of 216 votes late. So it had with the timer, in plain and over TLS.

**Attacked** afterwards, with real processes. With large packets lost over the deadline, none of 216 votes came late. With answers held past the deadline, or with a loss that ended before it, all 48 votes landed in time, as they did with an earlier build. Blocks and TLS were not attacked.

**Attacked** afterwards, with real processes. By reading, every request sets the kernel's limit anew, and one with no deadline clears it, so neither the event stream nor a kept connection inherits it. On a bare socket, a connection with a limit of 2 ms lived through 62 s of idling with keep-alives, and was used again. No operator was run for this.
