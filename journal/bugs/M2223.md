# M2223: a committee's only two forwarders can both hear that they may stop

**Status.** Fixed. A guest on v0.3.1 hears of no claim, and a forwarder on v0.3.1 raises none.

**Found by.** The author of the reservations. A [tester](../evidence/proofs-and-forks-test.md) wrote its test.

**How it showed.** Four members behind NAT linked through two operators that have no seat. Each of the two heard yes from `status --can-stop`. If both stopped, the members had no links.

**Cause.** A reservation was asked only of those who share a seat. A dependent said that it had another forwarder, and not which.

**Fix.** [The reservations' rule](../decisions/reserved-absences.md#the-rule), through the guests. A forwarder raises its claim on each line, and goes only by pings that name that claim. A guest counts on no forwarder with a claim, nor on one that has yet to echo a ping, since an older claim comes before that echo.
So of the forwarders that ask one guest, the last to reach it is judged without all the others.

**Cost.** Eight bytes in each ping, and two messages on each line as a claim begins and ends. A guest that carries packets and does not answer within 3 s is a no. If all of a guest's forwarders ask at the same moment, all can hear no, and must ask again.

**Tests.** `TestACommitteesOnlyTwoForwardersDoNotBothHearYes`, `TestAForwardersReservationOutlastsRestartsOfItAndItsGuests` and `TestOfForwardersThatAskAtOnceOneStays`. Each failed before.
