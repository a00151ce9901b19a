# M990: after one member stopped serving a pool, another's restart stopped a committee that had a dead member

**Status.** Fixed. Case: stop-serving-blocks-peers-restart

**Found by.** An outside tester.

**How it showed.** One of four members ran `splitkey serve --stop`, a second died, and a third ran `splitkey restart`. The third stayed `uncleared`, and 0 of 32 attestations landed in eight epochs.

**Cause.** An operator read no log of a pool that it had stopped serving. So the restarted member got one view, and needed two.

**Fix.** It reads that log while it has a share, for start checks alone. A proven start [needs no view](M512.md) at all.

**Cost.** A stopped pool's log still takes requests and disk, within its room.

**Test.** `TestAMemberThatStopsServingHoldsUpNoPeersRestart`, `TestAMemberThatStopsServingStillHasViewsOfReboots`.
