# M1852: a stuck fallback outranks a node that refuses only its event stream

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** An outside tester, as what the fix of [M1844](M1844.md) leaves. Case: stuck-fallback-outranks-a-node-with-no-events.

**How it shows.** The first node's proxy refuses the event stream, and the fallback has an old head. Beside a dead member, 48 of 48 attestations are missed, and none with no fallback.

**Cause.** The stream is a node's health check, so each refusal ranks the node last, under one that is known to be stuck.

**Tried.** In `ranked`, a failing node with a recent head that is in sync and has its execution client goes by its head, like a stuck one. The case then missed 0 of 48, and the marked test and the package's others passed. It was not kept: the order of the nodes decides every duty, and there was no time to run the tests of whole operators with it.

**Test.** Expected to fail: `TestAStuckSpareDoesNotOutrankANodeThatRefusesOnlyItsEvents`.
