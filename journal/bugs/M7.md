# M7: A resharing of 7 leaves out a member that is briefly down, and succeeds

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A resharing of 7 leaves out a member that is briefly down, and succeeds. That committee then bears one fault, for good. Breaks P4, and P42 of [the promises](../evidence/promises.md).

**Cause.** `whyAbort` in `coordinator/session.go` lets a resharing go on without a member that does not answer, if the committee is large enough.

**Lead.** Ask for `--without` at every size, and have `resume` and the mender deal again.

**Tests.** Marked as expected to fail: `TestACommitteeOfSevenStillBearsTwoFaultsAfterARefresh` (`internal/lab/virtual`).
