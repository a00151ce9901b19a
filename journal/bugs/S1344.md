# S1344: a snapshot of under a second is not noticed

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A machine is saved just before a slot, runs on and votes, and is resumed 800 ms later. It may vote again.

**Proof that no fix exists.** Take any rules. A, B and C are honest, and L is the fourth member. A is saved just before it hears of a duty, which takes the committee a time d.

- *Run 1.* C is cut off. A, B and L must sign, by promise 3. They sign X.
- *Run 2.* B is cut off, and A gets no processor for d. A, C and L must sign. They sign Y.
- *Run 3* begins as run 1. A is then resumed, with the host's clocks. L lies: it acts as in run 2. B is now cut off.

A's memory and disk are those of run 2, and so is every clock, its nodes' included. C has seen nothing of run 1. So they sign Y, and the key has two votes.
A rule could only refuse run 2, and take each delay of d for a start. But d is a few round trips, which among near members are milliseconds, and any busy machine has such delays. Each start costs its slot. To wait for B breaks promise 3.

Only something that the snapshot leaves out can tell the runs apart, such as a host's count of resumptions. Not every host has one.

**In the model,** `unnoticed` in `model/keeper` is run 3. It has a double vote after 27,467 states.

**Test.** Expected to fail: `TestASnapshotOfUnderASecondVotesOnce`.
