# L60: after two takeovers, a thief of the hot key can finish a stop that the first had dropped, and the shares are erased

**Status.** Open. It is what the fix of [L55](L55.md) has left.

**Found by** the developer of L55, by reading. [A reviewer](../evidence/key-life-seventh-review.md) showed it with a test.

**How it shows.** A stop is logged, and its command dies. A takeover drops it, and the key stays in service, so its owner may destroy the keystore. A second takeover keeps the stop.
A thief logs a new watermark, collects the handovers, and the members erase their shares. No operator has lost a file.

**Cause.** The owner's proof is in the stop's mandate, and is good for as long as a log has that. Only the command asks for the keystore again.

**Tried.** [S114](S114.md)'s attempt. It refused the owner's own `pool stop` too, and by reading does nothing once the members are cleared.

**Lead.** For a stop from before the last takeover, have the members ask for a proof by the whole key that names the new watermark. That changes the step `handover`.

**Until then.** Keep the keystore of each key for which `pool stop` was ever run, and run `pool hot-key` on a clean machine before a second takeover.

**Tests.** `TestAThiefFinishesNoStopThatASecondTakeoverKeeps` is marked as expected to fail.
