# M121: a spare that missed its fee recipients was not told again for an epoch

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A spare restarted, and answered that one request with 429, hung up, hung, or refused it four times. Then the first node stopped, and 17 of 21 blocks were lost. Breaks P4 and P26 of [the promises](../evidence/promises.md).

**Cause.** [M110](M110.md) repeated the request only after a status of 500 or more, and three times at most.

**Fix.** After any failure the recipients are sent again until the node takes them: every fourth slot for a spare, and in each slot for the node that we go by. A node that is down is told when it is back.

**Cost.** While a healthy node refuses them for good, all nodes get them that often.

**Tests.** `TestASpareIsToldItsFeeRecipientsUntilItTakesThem` (`internal/eth/beacon`), which fails without the fix.

**Attacked** afterwards, with real processes. A spare that answered with 429, or hung, was told again within four slots. No block was lost from the slot after the first node's stop.
