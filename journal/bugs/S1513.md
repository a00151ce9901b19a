# S1513: a member that loses its pool's definition needs no lease

**Status.** Fixed. Found by an outside tester. Case: lost-definition-lifts-the-lease.

**How it showed.** Three running holders of a move lost the definition of an unmigrated pool. Restored witnesses then migrated past that move. Both committees voted, and 6 of 6 validators were slashed.

**Cause.** `startcheck` then told the engine an empty head, whose lease had no end. A start with no definition had the same head, so holders that restarted in turn could pass each other by their plans.

**Fix.** The loss keeps the last lease's end, and an empty head has no lease. The model's controls are `lossLifts` and `blindStartLifts`. The case now slashes nobody, with a cut file and with a removed one (one run each).
The status ([W1920](W1920.md)) and `doctor` fail for a share whose pool has no definition, served or stopped. `restart` is refused if the running worker has had that definition; one that never had it loses nothing.

**A pool's other files,** by reading. Lost records are read again, and a start has no lease until then. A lost old log shows in the vault, which is ahead of it.
A lost file of dropped entries did not show, so witnesses would have renewed the lease of a dropped move. The member now asks its vault too: [M1582](M1582.md).

**Cost.** A member that starts with no definition plans for no key of the old log, even if the pool has migrated. It still adopts the plans of 2f + 1 others. `splitkey serve` ends that.

**Tests.** `TestALeaseStillEndsOnceThePoolsDefinitionIsLost`, `TestAStartWithNoDefinitionHasNoLease`, `TestALostDefinitionFailsTheDoctor` and `TestARestartIsRefusedOnceTheDefinitionOfOurSharesPoolIsGone`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** There is no lease. A share of the old log signs only once its own member has read the final opening. Members on v0.3.1 keep the rules of that release.
