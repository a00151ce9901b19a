# A key that becomes active during the upgrade signs nothing, if two of its members hold only queued keys

**Promise.** `pool migrate --help`: operators upgrade "when they like, and in any order", and "the validators sign throughout". B11. M547 is listed as fixed. docs/safety.md states the rule, but no known issue has this cost.

**How it shows.** Six healthy operators upgrade from v0.2.0, one at a time. Two newcomers hold only a key that is not yet active. It then becomes active, and has not attested 12 epochs after its deposit. A newcomer's status says FENCED and `uncleared`. Nobody was away or restored.

**Cause.** `Guard.NoteStart` takes a store with no recent plan for one that has lain idle, and marks its keys. An operator whose keys are all queued has no plan, so its first start marks them. Only 2f + 1 plans, a vouch or the migration then pass the key, and only two members plan.

**A fix to try.** Such a disk does look like an image from before the activation, so there may be no safe rule. Then list it as a known issue, and say in the upgrade's steps that such an operator must vouch, or upgrade after the migration.

**Runs.** 2 of 2. In the control they upgrade to v0.3.0, and the key attests.
