# L3204: `pool broadcast` ended a target, and so its sources

**Status.** Fixed. Found by an outside tester (a model). Case: broadcast-exits-an-izar-target.

**How it showed.** A saved exit was sent with no warning. The fork exited its source. This is what [L1210](L1210.md) had left.

**Cause.** The command knew no pool.

**Fix.** [The one forecast](../decisions/one-forecast.md) needs none, since the chain shows the sources. The command sends the harmless exits, and holds the others back unless it is given `--regardless`.

**Cost.** The exit of a validator that compounds needs an execution node, or that flag. With no execution node, no certificate and no date for Izar, an exit of type 0x01 is sent with a warning. So is any exit outside a pool's folder, through a node that does not show its validator: three older tests demand that.

**Test.** `TestNoFolderExitsAQueuedTargetOfOutsideSourcesButOnAnExplicitWord`.
