# M111: a spare's false "live" can refuse an imported key while the first node is healthy

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). **Found by** a tester who attacked the beacon client, with real processes.

**How it showed.** The first node had no block yet of the epoch after the check, and the spare said that the key was live. Both keys of the run stayed refused. Breaks P26. It is the cost that [S11](S11.md) records.

**Cause.** Until the first node has a later block, its "not live" proves nothing, so the spare is asked. "Live" counts from any node.

**Why it stays.** A spare that lies gives the same answers as one that has seen a real vote which the first node missed. A member that ignored it would sign beside that other client, where today it does not. So any fix makes something slashable.

**Tests.** `TestASpareCannotCallAKeyLiveWhileTheFirstNodeIsHealthy` (`internal/eth/beacon`) is marked as expected to fail.
