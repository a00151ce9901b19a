# M30: Twelve latecomers can be all of a pool's relays, and relay nothing

**Status.** Fixed.

**How it showed.** With the first twelve places held by operators that answer only pings, two hidden operators never met, though two honest relays were up. The test gives them those places, and does not search for keys. Breaks P4 and P64 of [the promises](../evidence/promises.md).

**Cause.** Relays are ranked by a hash of the pool's id and the key. Whoever joins later knows the id, and can try keys until it ranks first.

**Fix.** A hidden operator, and a pool's command, also keep lines to the first four that answer in the order of arrival: the founders by their rank, and then the others as the log admitted them. No key moves an operator up in that order.

**Cost.** Up to four more lines for each hidden operator, all to the same operators. A pool with no latecomers has none. Earlier builds keep only the twelve, which the new ones still have in common with them.
If those four relay nothing either, see [M72](M72.md).

**Tests.** `TestLatecomersCannotBeAllOfAPoolsRelays` (`internal/base/relay`), `TestOperatorsKeepTheOrderOfTheirFirstAdmission` (`internal/keys/poollog`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
