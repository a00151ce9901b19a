# M161: A pool that has lost over f witnesses for good cannot migrate once its operators have upgraded

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**What happens.** An opening needs the signed ends of 2f + 1 witnesses. The earlier release replaces lost witnesses by a takeover, which needs operators that still run it. Without those the pool can move no key.
Its validators sign on and can exit, and only fellows or a vouch clear a restart. Where the witnesses are also a key's members, that key is lost anyway.

**Why it is not fixed.** An opening by the guardian alone would let a replaced guardian end the log at an entry at which it was still in force. A reader with a short log could not tell.
It would need a delay on the lane, and a way to cancel during it. That was not searched.

**An attempt that failed.** In `cba83755`, `pool migrate --gone` replaced the lost witnesses by a takeover that dropped no entry. Upgraded operators endorsed it if they had missed the witnesses themselves, and had their keys in use. It migrated such a pool on real processes.
An outside tester then got 6 of 6 keys slashed with it. The witnesses were only cut off, and held keys by a move that restored operators had lost. They never heard the announcement of [S544](S544.md), and renewed each other's leases while the opening passed the former members.
Nothing tells lost witnesses from those that are cut off with no execution node, so we undid it. Cases: rescue-hides-a-move, rescued-witnesses-lease-a-halted-key.

**A second attempt that failed.** Once a lease needed a reading of the lane, we put that code back. The first of those cases then slashed nobody, in one run, and pools with two or four lost witnesses migrated.
But in a test in virtual time, the witnesses had replaced the guardian while four operators were out of their reach. The replaced guardian got those operators' endorsements, and migrated the pool as its own.
Those operators have the same disks, and hear the same, as when the witnesses are lost. So any safe fix needs the delay on the lane, in which the true guardian can object, and v0.3.0's readers know no such record.

**Tests.** Marked as expected to fail: `TestAPoolMigratesWithoutHalfOfItsWitnesses` (`internal/pool/migration`).

**Since [the retirement](../decisions/retiring-the-old-programs.md).** Still open, and worse: such a pool signs nothing on the new release, and must stay on v0.3.1.

**Second reading,** by a model that wrote none of the above. It holds for the records that readers know. A delay on the lane, with an objection, is a cure on paper. So it is curable, and left: only a pool of v0.2.0 can show it.
