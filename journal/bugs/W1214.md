# W1214: a newcomer did not say that it awaited leaves

**Status.** Fixed. Found by a tester. Case: newcomer-never-shows-leaves-awaited.

**How it showed.** No status warned while a new member lacked its leaves. Another restarted, as the manual then allows, and 12 blocks were lost: [M1160](M1160.md).

**Cause.** The warning counted only leaves that were older than the process.

**Fix.** It counts those that are older than the seat too.

**Test.** `TestANewcomerUnderIzarSaysThatItAwaitsLeaves`.
