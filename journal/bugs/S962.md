# S962: an execution node that refuses the check of its state is believed

**Status.** Open.

**Found by.** The author of the fix for [S509](S509.md), as what that fix leaves.

**How it shows.** A node answers from an old state, and refuses a call with no recipient. The reading lacks the later record, and gives no error.

**Cause.** A refusal of the check counts as a pass, so that strict nodes can serve.

**Fix.** Not tried.

**Test.** `TestAnOldStateIsRefusedThoughTheNodeRefusesTheCheck`, which is expected to fail.
