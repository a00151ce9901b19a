# W1862: a service's later jobs knew no fork, and made deposits after Izar

**Status.** Fixed. Found by an outside tester. Case: service-keeps-an-old-fork-schedule, page-keeps-an-old-fork-schedule.

**How it showed.** `pool serve` ran one job, and its beacon node was then upgraded for Izar. After the fork, a second job handed out a deposit that makes no validator, where `pool create` refused.

**Cause.** There were two, and the first needs no upgrade. Each job, and each turn of the auto-replacer, pins the chain of a client that the service keeps. That made a new chain with no forks, which only a node's first contact fills in. So every job after the first went by no fork at all. And the page and the books read the forks only at a first contact.

**Fix.** Whenever the chain is pinned, each node must show its chain again. So a job begins as a command does. The page and the books read the forks each epoch, as an operator does.

**Cost.** Three requests to a node for each job, and three to each node in each epoch.

**Test.** `TestEachRequireHasTheForksReadAnew` and `TestThePoolsServiceLearnsOfAForkThatItsNodeNamesLater`.
