# P608: a command never sent through its fallback node while the first answered reads

**Status.** Fixed.

Case: fallback-unused-for-sending

**Found by.** An outside tester.

**How it showed.** With "txpool is full" from the first node, `pool bar` failed beside a healthy second.

**Cause.** Only a failed reading of the log changed the node.

**Fix.** The wallet hands each transaction to all nodes at once, and asks the next node whenever one fails a request.

**Cost.** A fallback that hangs costs up to two seconds for each transaction.

**Test.** `TestAFallbackSendsWhatTheFirstNodeDoesNot`, in `pool/coordinator`.
