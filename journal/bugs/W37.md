# W37: a second unfinished series of policies hid what the first owed

**Status.** Fixed. It was a gap in the fix of [W6](W6.md).

**How it showed.** A change of policy was cut short, and so was `pool apply` of a series from another folder. The next change finished the second, forgot the first with its scheduled fee recipient, and succeeded.

**Cause.** `OwedPolicies` returned what one series owed, and a change then removed all.

**Fix.** It also returns each policy that an earlier series owes for an epoch which the last one leaves out. The next change then fails once, and names them all.

**Cost.** That also happens after two cuts in one folder, if the second draft has merged or moved an owed policy.

**Tests.** `TestASecondUnfinishedSeriesHidesNothingThatTheFirstOwes` failed before the fix. `TestAChangeOfPolicyThatIsCutShortTwiceLosesNoSchedule` bounds the cost.

**Attacked.** Its test fails with the fix taken out. By reading, each file is judged alone, so a third series hides nothing either.
