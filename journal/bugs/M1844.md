# M1844: a stuck fallback answered for a healthy node that was slow

**Status.** Fixed. Found by an outside tester. Case: stuck-fallback-outruns-a-healthy-node.

**How it showed.** The first node took 400 ms over attestation data, and the fallback had an old head. Beside a dead member, 32 of 32 attestations were missed, and none with no fallback.

**Cause.** After 250 ms, the first answer of any node counted. Only questions about the state passed over a stuck node.

**Fix.** For every question, the answer of a node with an old head or no execution client is kept back while a healthy node with a newer head may still answer.

**Cost.** A first node that hangs is waited for until its own head is over three slots old, if its only fallback is stuck.

**Test.** `TestAStuckSpareDoesNotOvertakeAHealthyNode`.
