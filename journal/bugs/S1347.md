# S1347: after lost finality, a first import's check forgave the old client's votes

**Status.** Fixed.

Case: stalled-import-forgives-live-client

**Found by.** An outside tester, on real processes.

**How it showed.** Finality stopped for six epochs after the switch, and no block took the old client's votes. Two then landed, and the client paused. All members passed the key, and it voted twice.

**Cause.** As in [S1346](S1346.md), the check began after its planned opening. Any vote from then on counted as perhaps the committee's own, from before a restore.

**Fix.** Only a vote up to the epoch of the member's start counts so. The member reads each later epoch that it has not watched, and a vote there is a sighting. One such member holds all others back. If all have started since the vote, they look like restored ones, which is [S961](S961.md).

**Cost.** A member whose execution node has lagged may report its own committee's vote, until 2f + 1 verdicts overrule that: [S1620](S1620.md).

**Test.** `TestAMemberThatHasRunThroughAStallForgivesNoVote`, the model's control `forgivesUnwatched`, and the mutant `import-check-forgives-votes-since-its-start`.
