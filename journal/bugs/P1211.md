# P1211: the plan chose a target whose key could not be made

**Status.** Fixed. Found by a tester. Case: plan-targets-a-committee-with-a-dead-member.

**How it showed.** Each `pool izar create --planned` failed on a dead member, although other validators had four live ones.

**Cause.** Three members can sign, but a ceremony takes four.

**Fix.** The plan prefers validators whose members all answer.

**Test.** `TestAPlanPrefersATargetWhoseMembersAllAnswer`.
