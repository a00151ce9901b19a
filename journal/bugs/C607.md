# C607: a command whose execution node got stuck waited for ever

**Status.** Fixed.

Case: stuck-node-hangs-command

**Found by.** An outside tester.

**How it showed.** After 110 epochs `pool bar` still said only "waiting for a block".

**Cause.** A reading that succeeded counted as good however old its head was, and the expiry went by that head's time.

**Fix.** `Sender.Until` counts a node that is behind as failed, names it in the progress, and ends with `behind` after five minutes.

**Cost.** A command also ends if the whole chain has no block for that long. Its repeat goes on.

**Test.** `TestACommandWhoseOnlyNodeGetsStuckEndsAndNamesIt`, in `pool/coordinator`.
