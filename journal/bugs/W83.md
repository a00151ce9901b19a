# W83: one refused attestation made all of its list count as missed

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A node refused one item by its index, and published the rest. The operators reported those as `not_accepted`. Breaks P56. It was what remained of [W13](W13.md).

**Cause.** The answer's `failures` were never read.

**Fix.** An item that a well-formed list of failures leaves out counts as taken.

**Cost.** None. At first only 16 KiB of a refusal were read. It may now have 1 KiB more for each item, up to 1 MiB. A longer one fails the whole list.

**Tests.** `TestOnlyTheItemsThatANodeNamesCountAsRefused` and `TestALongListOfFailuresIsReadToItsEnd` (`internal/eth/beacon`).

**Attacked**, with real processes. With one item of each list refused by its index, no operator called another `not_accepted`. Malformed lists of failures, and several nodes, were only read. Nothing was found.

**Attacked** afterwards. Only read, for long refusals: one that is cut short or malformed still fails the whole list. Nothing was found.
