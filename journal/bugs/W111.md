# W111: `status --can-stop` said yes beside a fellow that could not sign

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes, and a tester of the operator's tools.

**How it showed.** A fellow lost its beacon node after the last attestation, or had restarted and was not cleared. Its own status said so. The answer was yes, and the stop cost every vote. Breaks P57 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** [W91](W91.md) went by a fellow's last vote, which says nothing of what has happened since, or of the next epoch. By reading, two fellows with no link between them were missed too.

**Fix.** The design has changed: a fellow counts only while it says itself that it is sound. That is: not halted or stopping, and with nothing fenced, uncleared or missing. It also names the members to which it has no link. Its votes must still bear that out.

**Cost.** Two optional fields in the profile, which is sent again when they change. Each operator looks at itself once in each deadline, which took over 1.3 ms with 330 seats: see also [the storm](../evidence/cost-at-the-end.md#the-storm). The news takes up to one deadline, 4 s on Ethereum. One fenced or uncleared validator makes a fellow count for none.

**Tests.** `TestAFellowThatHasLostItsNodeCountsForNoStop` (`internal/lab/virtual`); `TestAnOperatorSaysThatItIsSoundOnlyIfItWillGoOnSigning` and `TestFellowsThatCannotLinkCountForNoStop` (`internal/node/monitor`).

**Attacked** afterwards, with real processes. The answer was no beside a fellow whose node had died, and beside one that was uncleared after a takeover. Five rolling restarts or upgrades from `c99aaf23` got each yes within 10 s, with epochs of 8 s, and lost no vote. One had exited, stopped and undeposited keys.
