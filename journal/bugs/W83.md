# W83: one refused attestation made all of its list count as missed

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A node refused one item by its index, and published the rest. The operators reported those as `not_accepted`. Breaks P56. It was what remained of [W13](W13.md).

**Cause.** The answer's `failures` were never read.

**Fix.** An item that a well-formed list of failures leaves out counts as taken.

**Cost.** None. A refusal of over 16 KiB is not read to its end, and still fails the whole list.

**Tests.** `TestOnlyTheItemsThatANodeNamesCountAsRefused` (`internal/eth/beacon`).

**Attacked**, with real processes. With one item of each list refused by its index, no operator called another `not_accepted`. Malformed lists of failures, and several nodes, were only read. Nothing was found.
