# M162: A former guardian can bar a pool's migration for good

**Status.** Open for a guardian that has signed a takeover, and listed under the [limits](../../docs/limits.md#what-no-program-can-cure). Fixed for any other.

**Found by** a developer.

**How it shows.** A former guardian sends an opening with an end that no log has. If its lineage could be that of another log, readers take no later opening.
Since [S1300](S1300.md) that record also ends each lease, so upgraded members sign nothing more.

**Cause.** A reader minded each lineage that had its own guardian anywhere, and after a takeover it minded all.

**Fix.** Another log can part from the reader's only at its end, or at a takeover. So the reader minds an opening only if the guardian at such a place has signed it, or has signed a link that the reader lacks, or if it has a new takeover with endorsements.
[The model](../../model/chainlog/lineage.go) holds in 1,745 states, and its control `mindsSharedLinks` has the old fault.

**What is left, and why.** The signer of a takeover may have gone on with the dropped branch, with witnesses that the reader never knew. It can make those up alone, so the same record is false in one world and true in another.
`TestSomeFalseOpeningsAreTrueOnesOfALogThatTheReaderCannotRuleOut` builds that record. A reader that passes over it can take a second opening, which is [S170](S170.md): the control `trustsOwnBranch`.

[X1301](X1301.md) was a way round the fix, and is fixed.

**Cost.** None. A reader on v0.3.0 stays barred until it upgrades.

**Tests.** `TestAFormerGuardianAloneCannotBarTheMigration` and `TestAnotherGuardiansTakeoverHelpsNoFormerOneToBarTheMigration`. Marked as expected to fail: `TestAFormerGuardianThatHasSignedATakeoverCannotBarTheMigration`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** Still open, and worse: such a pool signs nothing on the new release, and must stay on v0.3.1.

**Second reading,** by a model that wrote none of the above. It holds: the reader has the same bytes in both worlds, and one of them has a second opening. Only a pool of v0.2.0 can show it.
