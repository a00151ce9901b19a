# W80: builders' blocks paid the old fee recipient if no registration had got through

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** The relays refused, or the members were down, in the first two epochs of a new policy. The committee then signed blinded blocks that paid the old address. Breaks P48.

**Cause.** The pause after a change of policy went by the calendar alone.

**Fix.** Once a validator's policy has changed, or it was imported, a node is asked for a builder's block only from the second epoch after it took a registration for the present recipient (`beacon/registrations.go`). That also covers an import whose check ends late ([W41](W41.md)).
A tester found two ways round it, which are closed. A resharing now counts as such a change too, since the import before it may never have been registered. And a registration from before the policy in force no longer counts, even for the same recipient.
Only the request changes. A member still accepts its leader's blinded block, so a restart splits no committee.

**Cost.** Each resharing costs two epochs of builders' blocks. Until its span of 16 epochs ends, members of an earlier release sign another timestamp for it.
The note is in memory. After a restart, such a validator's blocks are built locally for two or three epochs when that member leads; the lost bids were not measured. A node that says yes for a relay that did not take the registration is not seen through.

**Tests.** `TestNoBuilderIsAskedUntilItCanKnowTheNewFeeRecipient` (`internal/eth/beacon`), and `TestAResharedKeysRegistrationIsDatedAfterItsEarlierClient` (`internal/core/engine`).

**Attacked**, with real processes. The first case now pays the new recipient in 40 blocks of 40. Two ways round the fix as first made were found, each twice. An imported key that was reshared before any registration got through paid its earlier client in 13 of 17 blinded blocks. And after a change from A to B and back, members whose node had taken no registration for B led blocks that paid B. The wait after a restart was only read. Those cases now pass.
