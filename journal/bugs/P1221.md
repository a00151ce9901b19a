# P1221: a vouch outlasted a restart

**Status.** Fixed. Found by a tester. Case: vouch-outlasts-a-restart.

**How it showed.** Keys that only a vouch had passed signed on after `splitkey restart`. No release has it.

**Cause.** Since [M512](M512.md), a proven start keeps the pass of each key that has planned, whatever had passed it.

**Fix.** No plan under a vouch keeps a pass.

**Cost.** The first restart after a vouch needs the whole start check.

**Test.** `TestNoVouchPassesTheStartCheckOfAStartOrOfTheNext`. A vouch no longer passes a start check at all.
