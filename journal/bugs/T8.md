# T8: a refusal told the pool a node's host and its error text

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** `pool refresh` printed the host of an operator's beacon node, and what that node had said.

**Cause.** The judge of a watermark wrapped the node's error into its answer.

**Fix.** The error goes to the operator's own log, and the pool gets a fixed text.

**Cost.** The pool must ask the operator why its node failed.

**Tests.** `TestARefusalDoesNotTellThePoolOurNodesHost`.

**Attacked.** The judge's other refusals were read. They hold epochs and fixed texts. Nothing more was run.
