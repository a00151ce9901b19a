# M6: Under Gloas a spare costs blocks, though the first node is healthy

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** Under Gloas a spare costs blocks, though the first node is healthy: by a "200" for an envelope that it drops, or by an empty list of builders. Breaks P4, and P26 of [the promises](../evidence/promises.md).

**Cause.** `Client.each` returns on any node's success, as `SubmitExit` does too; `fetchWithBuilders` does not wait.

**Lead.** Begin with the cause. A trial patch was written to show it, and is no fix.

**Tests.** Marked as expected to fail: `TestASpareThatSwallowsBlocksCostsNoEnvelope` (`internal/lab/virtual`), `TestASpareThatListsNoBuildersCostsNoBlock` (`internal/lab/virtual`).
