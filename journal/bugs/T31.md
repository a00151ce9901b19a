# T31: a thief of the hot key could have members sign a digest of its choice

**Status.** Fixed. **Found by** a tester who attacked [M105](M105.md), in the tests' world; it takes a thief's own client, which was not built.

**How it showed.** A takeover of v0.1.0 had dropped a key's first sharing. The thief logged 32 bytes of its choice in that place, and the guardian brought the next generation back. All four members then signed those bytes with their identity keys, as they would a vote or a handover. No release had this: it came with M105's fix.

**Cause.** A member repeated its receipt for the log's first sharing, whose contents it no longer had. After a takeover, a later certificate does not prove which sharing that was.

**Fix.** It repeats a receipt only in a log with no takeover.

**Cost.** In a pool that has had a takeover, M105's fix needs 2f + 1 members that still hold their first shares.

**Tests.** `TestAMemberSignsNoDigestOfAThiefsChoice` (`internal/pool/coordinator`).

**Attacked** by reading only, since it takes a thief's client. No way round was found in the Show step: its only other receipt is for a sharing that the member holds.
