# M2223: a committee's only two forwarders can both hear that they may stop

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). No fix was attempted, for want of time.

**Found by.** The author of the reservations. A [tester](../evidence/proofs-and-forks-test.md) wrote its test.

**How it shows.** Four members behind NAT link through two operators that have no seat. Each of the two hears yes from `status --can-stop`. If both stop, the members have no links.

**Cause.** A reservation is asked only of those who share a seat. A dependent says that it has another forwarder, and not which.

**Left to try.** Tell the dependents of a reservation, so that they no longer count that forwarder as their spare.

**Test.** Expected to fail: `TestACommitteesOnlyTwoForwardersDoNotBothHearYes`.
