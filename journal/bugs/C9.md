# C9: a second pool swelled the shared vault

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** 8 seats and 400 policies made a vault of 24 MiB, which `serve --stop` did not shrink.

**Cause.** Every past and future policy was copied into every validator, with any number of spaces in its list of builders.

**Fix.** A validator keeps 8 policies at most: the one in force, the one before it, and the next ones. The rest are copied as the epochs pass. Spare spaces are dropped. So a seat's policies take some 35 KB at most. The log's rules are unchanged.
A vault that is swollen already shrinks once it has followed that pool's log again.

**Cost.** A member that loses its log, or stops serving the pool, knows only the next six changes of policy.

**Tests.** `TestASecondPoolCannotSwellTheVaultForGood`, `TestEachOfManyPoliciesComesIntoForceThoughFewAreKept`.

**Attacked.** The fix had brought a new bug. With over 8 policies, a member that followed the log before it had reached its beacon node could keep an earlier fee recipient until the log's next entry. A new share got the first 8 policies, and a wrong clock chose the wrong 8.
Now only a clock that the nodes confirm chooses, the member follows the log within half a second of that, and until then a new share has the last 8 (`keymanager/policies_test.go`; each test failed before).
Choosing also took time by the square of the policies, for each seat and under the vault's lock. It now looks at a few (`TestChoosingASeatsPoliciesGoesThroughFewOfThem`). Validators that have left swelled the vault too: [C15](C15.md).
[A second reader](../evidence/key-life-second-review.md) read that second fix, and found nothing.
