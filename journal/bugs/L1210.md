# L1210: `pool exit` ended a target, and so its sources

**Status.** Fixed. Found by a tester. Case: exit-ends-a-target-unwarned.

**How it showed.** The fork exited both sources of a target that `pool exit` had ended.

**Cause.** Only `pool request exit` read the registrations.

**Fix.** An exit that a command or a job would send is refused while a source stays. Saved exits are not: they must exist whatever is registered, and `pool broadcast` knows no pool.

**Cost.** Under Heze, an exit asks the members for their keys, and reads the chain's state if there is one.

**Test.** `TestATargetIsNotExitedWithoutItsSources`.
