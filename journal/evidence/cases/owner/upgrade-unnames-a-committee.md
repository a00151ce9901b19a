# A plan of v0.3.0 loses its `--committee` and `--leave-out` in the upgrade

Kind: wrong answer: an operator that the owner has ruled out gets shares
Takes: a plan by v0.3.0, and one member that is down for two runs of `pool create` with the guardian after the upgrade
Breaks: P151, and docs/pool.md#choose-the-committees: a member "from `--committee` is exchanged only if it is retired or barred", and "`create` keeps to the stored plan's `--leave-out`"
Seen: 2 of 2 runs with `--committee` and 1 of 1 with `--leave-out`, by an outside tester. Control 0 of 1

The second `pool create` has the guardian sign for Erin in Dave's place, deals, writes the deposits and exits 0. It prints the exchange only afterwards. Repeating `pool plan` with the same flags on the new programs does not help: it says that nothing was changed.

Cause (read): `Folder.AdoptPlan` makes each plan of v0.3.0 `Exchangeable`, with no `LeftOut`. journal/bugs/P903.md notes the first half as a cost. Neither the changelog nor the limits say so.

Fix to try: count an adopted plan's members as named, and let a repeated `pool plan` store its flags.
