# While Izar has no date, the plan joins a seller's stake to the buyer's before the sale
Kind: wrong plan; a gap in the fix L1463
Takes: Heze, no date for Izar yet, and a sale from a later epoch. A proxy takes the date out of the simulated node's answers
Breaks: CHANGELOG.md ("The plan keeps a seller's stake apart until its sale begins")
Seen: 2 of 2 runs, at 7dd788ec and cb1d9c49; control 0 of 1. v0.3.0 was not run: by the changelog, its plan keeps no customers apart

bolt's validator goes to acme in 5,000 epochs. `pool izar plan` has one target with 64 ETH, and bolt's validator as its source.

Only the plan was run. By reading, `check` passes until the fork is dated, and then fails with `other_customer` if the date is before the sale. The seller then needs a key of its own, which can take weeks to make.

Cause: `customersFromFork` (internal/pool/requests/plan.go) compares with `c.Izar`, which is the greatest epoch while undated. So each sale counts as past. `StandingAtFork` assumes the opposite: that a fork with no date may come at once.

Control: the node gives the date, and the plan has two targets.

Fix to try: go by `c.Epoch` while the fork has no date.
