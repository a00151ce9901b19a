# P3308: a sound node's error had the wrong node's figure booked

**Status.** Fixed.

**Found by.** An outside tester (a model). Case: one-error-books-the-wrong-nodes-figure.

**How it showed.** One execution node doubled a block's fees, and the sound one answered 429 for balances. The wrong figure was booked for good.

**Cause.** A request that failed counted as a block with no confirmation, and blocks on which the nodes agreed counted too.

**Fix.** Only the blocks in dispute count. A node that could not be asked stays in the dispute, and the epoch is a gap until it answers. If only one of several execution nodes answers at all, its own balances must not fall short of its receipts.

**Cost.** A fee recipient that passes its ether on within the block leaves a gap while only one of several nodes answers. A lone answer that is too low, or whose balances are as wrong, is still booked, as from a pool's only node.

**Test.** `TestAWrongNodesFigureIsNotBookedWhileTheSoundOneFails`.
