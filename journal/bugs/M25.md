# M25: A member that is away while a faulty one is replaced gets no share

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues). It is what remains of [M7](M7.md).

**How it showed.** Of seven members one is dead, and another is briefly down. `pool replace` seats a newcomer, and leaves the second member out. The committee has six shares, as it had before, but does not get its seventh by itself. The command names that member, and asks for a refresh.

**Cause.** The pool cannot tell a member that is briefly down from a liar that keeps silent. If it waited for that member, one liar could keep the dead one in its seat, which `TestReplacingADeadOperatorCostsAtMostOneAttestation` forbids.
To deal the same generation again takes the guardian.

**Lead.** Let the log take a dealing to the same members with no mandate, while the last sharing lacks a receipt. Then `pool resume` and the mender can do it. That changes the log's rules, and was not tried.

**Tests.** Marked as expected to fail: `TestAMemberThatIsAwayWhileADeadOneIsReplacedGetsAShare` (`internal/pool/coordinator`).
