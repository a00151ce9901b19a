# S1344: a snapshot of under a second is not noticed

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#no-memory-is-rolled-back), and that entry has the second reading of the argument below.

**Found by.** A reader of the documents, as a way to slash with no marked test.

**How it shows.** A machine is saved just before a slot, runs on and votes, and is resumed 800 ms later. It may vote again.

**Proof that no fix exists.** Take any rules. A, B and C are honest, and L is the fourth member. A is saved just before it hears of a duty, which takes the committee a time d.

- *Run 1.* C is cut off. A, B and L must sign, by promise 3. They sign X.
- *Run 2.* B is cut off, and A gets no processor for d. A, C and L must sign. They sign Y.
- *Run 3* begins as run 1. A is then resumed, with the host's clocks. L lies: it acts as in run 2. B is now cut off.

A's memory and disk are those of run 2, and so is every clock, its nodes' included. C has seen nothing of run 1. So they sign Y, and the key has two votes.
A rule could only refuse run 2, and take each delay of d for a start. But d is a few round trips, which among near members are milliseconds, and any busy machine has such delays. Each start costs its slot. To wait for B breaks promise 3.

Only something that the snapshot leaves out can tell the runs apart, such as a host's count of resumptions. Not every host has one.

**Tried, and not kept: the loss of all links counts as a start.** A resumed snapshot finds its links dead, so that would catch most real ones. The [patch](S1344-lost-links.patch) makes it a sign of a snapshot, which ends the keeper's stamp, since the keeper is in the snapshot too.
But a member also loses all links when its peers restart together. In virtual time, with 32 validators, the workers of all its live peers are killed for 1.2 s:

| When | Possible duties landed | With the patch |
|---|---|---|
| in mid-epoch, also beside a dead member without finality | 190 of 190 | 190 |
| as an epoch begins | 189 of 189 | 189 |
| the same, beside a dead member | 189 of 189 | **165** |
| the same, without finality | 189 of 189 | **69**: locked out |

Each is one run. So proven starts of some members would lock out a member that never stopped. Under Izar it would lose its leaves too, and a real network's short outage would do the same; neither was run, and the lab's `isolate` drops frames and keeps the links.
Nor does it close run 3, in which A's link to C was never used, and L can keep its own alive.

**Narrowed.** A second reader (a model) saw that a process can sleep for seconds while it waits for a block, so that an older snapshot missed no timer. It now wakes every 250 ms while a duty is open, which bounds such a snapshot at 1.25 s. A tick all the time would have made 48 wakings a slot where there are 12, and guards nothing more: a slot with no open duty has nothing to sign twice. `TestAPauseOfOverASecondIsNoticedWhileADutyIsOpen` shows it. With clocks that stood still it is [S3007](S3007.md).

**A lead.** Count the loss only if the peers come back as the same processes, and say that a link of ours ended after more bytes than we know of. That tells a rollback from a restart or an outage. It needs a word in the link's greeting, which v0.3.1 lacks, and f + 1 such peers, or one liar could make a start.

**In the model,** `unnoticed` in `model/keeper` is run 3. It has a double vote after 27,467 states.

**Test.** `TestAYoungSnapshotLooksLikeADelay` passes, and has replaced the marked test.
