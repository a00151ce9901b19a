# T17: A pool can time an operator's calls to learn which machines are in its network

**Status.** Fixed. It was what remained of [T16](T16.md).

**How it showed.** A pool lists a made-up operator with an address in our own network first, and its own second. Our call for a line reached the second at once if the first refused, and 2 s later if the first was silent.

**Cause.** Lines, links and calls all go on as soon as a dial has failed, and choose their next pause by how it failed.

**Fix.** It lies below all of them, in the dial. An address is *near* if it is private, or on the subnet of one of our interfaces. A near address is silent to every caller until an operator has said hello there to a *scout*, a connection that sends nothing.
We look a name up ourselves, and treat each of its IP addresses so. The operator's own status still says what the scout met. A witness's call to another does not, since the pool hears why that failed.

**Cost.** One more connection to each near operator after a start. A near address with no operator is scouted four times a second while somebody dials it. Until its first hello, a refusal there costs a dial's whole time.

**Limits.** A pool can still tell where in our network a Splitkey operator runs. A public address on another subnet is not near, even if only we can reach it.
An operator whose own addresses are all loopback ones has its pools on its own machine, and does not scout there.

**Tests.** `TestTheTimeOfACallTellsNothingOfTheAddressBeforeIt`,
`TestANearAddressIsSilentUntilAnOperatorHasAnsweredThere`, `TestTheTimeOfACallTellsNothingOfANamesOtherAddress`, `TestTheWordsOfAFailedVisitTellNothingOfANearAddress` (`internal/base/relay`).

**Attacked** by another, with real sockets in a network namespace. An operator was reached at a private address, at a public one on our subnet, by IPv6 and by a name. One that came up during the dial was reached within 0.2 s.
A closed port took the whole time of the dial in all those forms, and as `0.0.0.0`, `[::]`, with a zone or with the name of a service. So did a network with no route. Three tests fail without the scouts.
