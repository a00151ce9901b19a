# M111: a spare's false "live" can refuse an imported key while the first node is healthy

**Status.** Fixed.

Case: known-M111-fallback-refuses-import

**Found by.** A tester who attacked the beacon client, with real processes.

**How it showed.** The first node had no block yet of the epoch after the check, and the spare said that the key was live. Both keys of the run stayed refused. It is the cost that [S11](S11.md) records.

**Cause.** Until the first node has a later block, its "not live" proves nothing, so the spare is asked. "Live" counted from any node.

**Fix.** A key that only a spare calls live gets no verdict either way, until the first node has a later block. The spare is believed once the first node is four slots behind it. We had argued that any fix makes something slashable, and had left out waiting: the check now ends as it does when no slot is empty, where no spare is asked.

**Cost.** A vote that only a spare has seen no longer stops the key by the chance of an empty slot.

**Test.** `TestASpareCannotCallAKeyLiveWhileTheFirstNodeIsHealthy` and `TestAKeyThatOnlyASpareCallsLiveIsNeverQuietByItsWord`.
