# M25: A member that is away while a faulty one is replaced gets no share

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is what remains of [M7](M7.md).

**How it showed.** Of seven members one is dead, and another is briefly down. `pool replace` seats a newcomer, and leaves the second member out. The committee has six shares, as it had before, but does not get its seventh by itself. The command names that member, and asks for a refresh.

**Cause.** The pool cannot tell a member that is briefly down from a liar that keeps silent. If it waited for that member, one liar could keep the dead one in its seat, which `TestReplacingADeadOperatorCostsAtMostOneAttestation` forbids.
To deal the same generation again takes the guardian.

**Lead.** Let the log take a dealing to the same members with no mandate, while the last sharing lacks a receipt. Then `pool resume` and the mender can do it. That changes the log's rules, and was not tried.
The log holds no receipts, so only the dealers could check the condition. One liar that withholds its receipt would then let a thief of the hot key reshare at will, and so [stop validators](M63.md).

Three other ways were weighed, and none was built:

| Way | Why not |
|---|---|
| `pool resume` refreshes if it has the guardian | It still takes a person and the guardian, as `pool refresh` does. And that mandate would make the standing rule's spares the guardian's, unasked |
| `pool replace` leaves a refresh open | An open mandate keeps the standing rule from replacing that member, if it stays away. And the mender has no guardian |
| 2f + 1 holders compute the missing share for its member | It needs no mandate and no watermark, so it is the best lead. But it is a new protocol on the shares, and needs a model and a review |

**Tests.** Marked as expected to fail: `TestAMemberThatIsAwayWhileADeadOneIsReplacedGetsAShare` (`internal/pool/coordinator`).

**Attacked.** By reading. The reasons against each of the weighed ways hold. They do not show that no fix is possible: the last way is untried.
