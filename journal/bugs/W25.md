# W25: The pool's status names the wrong cure for members that are not cleared

**Status.** Open. It came with the fix of [S1](S1.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** In the fifth check, a committee waited for its clearing after a takeover ([M20](M20.md)). `pool status` said "A fence ends when the chain finalises. If it does not, see `splitkey pool vouch --help`".
The chain did finalise, and a pool's vouch clears nobody. `pool refresh` ended the wait, as the operators' own status said. Breaks P59 of [the promises](../evidence/promises.md).

**Cause.** `keyapi.Holding` has one flag for every fence, so `watch` has one cause and one fix for them all.

**Tests.** Marked as expected to fail: `TestThePoolsStatusNamesTheCureForMembersInDoubt` (`internal/lab/virtual`).
