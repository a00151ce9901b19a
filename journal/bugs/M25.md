# M25: A member that is away while a faulty one is replaced gets no share

**Status.** `pool resume` with the guardian now gives that member a share. Without the guardian it is open, and listed under the [known issues](../../docs/limits.md#known-issues). It is what remains of [M7](M7.md).

**How it showed.** Of seven members one is dead, and another is briefly down. `pool replace` seats a newcomer, and leaves the second member out. The committee has six shares, as it had before, but does not get its seventh by itself. The command names that member, and asks for a refresh.

**Cause.** The pool cannot tell a member that is briefly down from a liar that keeps silent. If it waited for that member, one liar could keep the dead one in its seat, which `TestReplacingADeadOperatorCostsAtMostOneAttestation` forbids.
To deal the same generation again takes the guardian.

**Lead.** Let the log take a dealing to the same members with no mandate, while the last sharing lacks a receipt. Then `pool resume` and the mender can do it. That changes the log's rules, and was not tried.
The log holds no receipts, so only the dealers could check the condition. One liar that withholds its receipt would then let a thief of the hot key reshare at will, and so [stop validators](M63.md).

Three other ways were weighed:

| Way | Why not |
|---|---|
| `pool resume` refreshes if it has the guardian | Built, for the guardian's own moves. It still takes a person. After a move by the standing rule, its mandate would make the spares the guardian's, unasked |
| `pool replace` leaves a refresh open | An open mandate keeps the standing rule from replacing that member, if it stays away. And the mender has no guardian |
| 2f + 1 holders compute the missing share for its member | It needs no mandate and no watermark, so it was the best lead. See below |

**What was tried.** That last way, as a model: [`model/repair`](../../model/repair/repair_test.go). Each helper sends its weighted share under masks that cancel in the sum.
A thief has the hot key and two liars among seven, and runs every possible session. The model counts what it learns, in shares. Three can slash, and five are the key.

| Case | Shares |
|---|---|
| Today | 2 |
| A liar asks for its own share | 2 |
| The same, with masks that are not bound to the set of helpers | 5 |
| Only a member with no receipt may ask, and the thief has an old disk of that member | **3** |
| Any member may ask, and the thief has old disks of three | **5** |

One run with three liars among ten gave the same: f, f, 2f + 1, f + 1 and 2f + 1.

**Why it stays out.** The arithmetic is sound, but the helpers know the asker only by its identity key, and every old backup has that. Today such a disk gets a present share only from a dealing that the guardian or its standing rule has ordered.
With the repair the hot key would be enough, at any time. That lies outside the bound of f faulty members, but it is slashable where today it is not, and the bug costs only a spare share.
A repair that takes a mandate closes that, and is then no better than `pool refresh`. So none of it was built.

**No fix without the guardian avoids that.** The member that is back has only what its disk had before the dealing, and the command has only the folder. A thief with copies of both can run the same steps, and gets the same share. That also covers a refresh that the guardian signs in advance, for the folder to keep.

**Tests.** `TestAMemberThatIsAwayWhileADeadOneIsReplacedGetsAShare`. Marked as expected to fail: `TestAMemberThatWasAwayGetsAShareWithNoGuardian` (`internal/pool/coordinator`).

**Attacked.** By reading. The reasons against each of the weighed ways hold. Nobody else has read the model, or the last argument.

**Second reading,** by a model that wrote none of the above. The last argument holds: whatever lets the folder and that member's disk get a share lets a thief of both get it. But such a thief gets one today, during any dealing. So a mandate that allows one more dealing to the same members would only lengthen that window.
It is curable by a new version of the log, and left: `pool resume` with the guardian does the same.
