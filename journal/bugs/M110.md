# M110: a node that had restarted and synced was not told its fee recipients

**Status.** Fixed. **Found by** a tester of the clients and connectors, with real processes.

**How it showed.** A spare restarted, and then the first node stopped. The spare built for its default address, and 21 of 21 blocks were refused and lost. Breaks P26 and P4.

**Cause.** The recipients are sent when a node's stream opens. A node that is syncing refuses them, and the yes of another node hid that until the next epoch.

**Fix.** When a node is back in sync, the recipients and the subscriptions are sent again, as after a reconnection.
A tester got round that with a node that failed on its sync status too. So a node that has failed on the recipients is also told again once it is seen in sync, three times in a row at most.

**Cost.** The duties are fetched once more each time that any node catches up.

**Tests.** `TestASpareThatHasCaughtUpIsToldItsFeeRecipientsAgain` and `TestASpareThatFailsOnItsFeeRecipientsIsToldAgainAFewTimes` (`internal/eth/beacon`).

**Attacked**, with real processes. The first case now loses no block. A spare that flapped between optimistic and in sync, beside a slow first node, cost no duty in 24 slots. But with the fix as first made, a spare that also refused its sync status while it started was not told, and 21 blocks of 21 were lost, twice. Those cases now pass.
