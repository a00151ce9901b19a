# The tests of the status fixes, without their fixes

Nobody had seen the tests of the bugs 800 to 821 fail. So the key lines of each fix were taken out, one at a time. Each time, the test that the bug's file names failed, and none needed mending.

| Bug | What was taken out |
|---|---|
| L800 | the check of the target's standing; that of a renewal's direction |
| L801 | the stop's check for a written registration; the fate `stranded` |
| W802 | the count of the members that can sign |
| W803 | the check against the fork's date |
| W804 | each of the two findings |
| W805 | the leaver's answer |
| W806 | the slack of 1 ETH |
| W807 | the look at the newcomers |
| M808 | the count of refusals; the plan's check of a key that it keeps |
| P809 | the second packing |
| P810 | the sources' new registrations |
| P811 | the plan's use of a begun key; the members' word of one |
| W812 | the pool's use of the named committees; the operator's naming of them |
| W813 | the look at released partials |
| W814 | the reason `no_leaf`; its excuse of the other members |
| W815 | the check of the epoch's list |
| W816 | the look ahead; `mayFailUnseen` |
| W817 | the pools in the profile; the concern |
| M818 | a stopped pool's directory; the former candidates' names |
| P819 | the check of an entry |
| W820 | the peers' names in a concern; those on the page |
| W821 | the requests of a paused page; the search in any case |

The drawn tests were tried in the same way. `TestInDrawnOutagesThePoolsViewsAgreeWithTheChain` fails without W812's fix, and `TestDrawnPoolsOfWholeOperatorsPassTheCheckOnlyIfAllStakeSignsUnderIzar` if the check ignores lost tables. With the fixes, 12 seeds of the first passed, and 10 of the second. Two of those ten pools passed the check, and in just those did all stake sign after the fork.
