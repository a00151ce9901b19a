# C3406: an operator that had stopped serving a pool kept its old shares for good

**Status.** Fixed. Case: leaver-that-stopped-serving-never-erases.

**Found by** an outside tester (a model).

**How it showed.** After `splitkey serve --stop` and `pool replace`, the leaver still held all its shares ten epochs later.

**Cause.** The key manager had no log of a stopped pool, though the operator still read it. So the certificate ended the share, and was never stored.

**Fix.** A stopped pool's log backs certificates. The same mistake kept the leaver's part of a leanXMSS key, so that goes by this log too. The log is now read until the last secret is gone, and not only while the newest share is ours: a second move may come before the leaver can erase.

**What is left.** Such an operator hands nothing over, as before, so it counts as faulty in that move. A share that it was dealt as a newcomer, and whose certificate it has not had, stays until it serves the pool again.

**Cost.** It reads the log for a few epochs more.

**Test.** `TestALeaverThatHasStoppedServingErasesItsSecrets`.
