# M990: after one member stops serving a pool, another's restart stops a committee that has a dead member

**Status.** Open. Case: stop-serving-blocks-peers-restart

**Found by.** An outside tester.

**How it shows.** One of four members runs `splitkey serve --stop`, a second dies, and a third runs `splitkey restart`. The third stayed `uncleared`, and 0 of 32 attestations landed in eight epochs.

**Cause.** By reading: `startcheck.Checker.Frame` drops each frame of a pool that is not served, so the restarted member gets one view and needs two.

**Fix.** Not tried. An operator could go on reading a stopped pool's log, and giving views of it, while it holds a share.

**Test.** `TestAMemberThatStopsServingHoldsUpNoPeersRestart`, which is expected to fail. It passes if the first member goes on serving.
