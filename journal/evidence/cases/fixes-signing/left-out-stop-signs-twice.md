# A migration that leaves out a stop brings the stopped key back, beside its next pool
Kind: slashing
Takes: on v0.2.0 an imported key is stopped, and goes with its exported history to a second pool. The first pool's operators and its machine are restored to before the stop, from images of any age. They upgrade, and `pool migrate` runs with no flag
Breaks: B7, B10, P1, P11 ("a move or a stop can slash only if 2f + 1 members lie or are deceived"). No known issue has it: S515 ends at the migration and needs young images, S545 needs v0.2.0 running, S1889 needs an old client that resumes
Seen: 2 of 2 runs slash 6 of 6 validators, with the second pool on this release and on v0.2.0 (`--old-heir`). Without the migration nobody is slashed. With `--lost-db` the migration knows the stop, and is refused
From a fix: no. cafa2088 closes this for a left-out creation only. On v0.3.0 the restored members slash even before the migration

Until the migration the rule of recent use holds the restored members back. `pool migrate` raises no doubt, exits 0, and the keys vote two epochs later.

Cause: `trustsViews` in core/slashing/unmigrated.go lifts that rule for each key that the opening's log has. This is safe for a left-out move, since its holders read the opening and stop. A left-out stop has no holders that read this pool's lane.
The claims do not help. The second pool holds the whole key's claim, but `claims.OpenByMembers` can read only the members' claim. So the migration takes that one too, and its warning of two pools never comes.

Fix to try: an idle imported key of the old log repeats its doppelganger check before an opening passes it. An import could also write the members' claim, which the migration would then see; that must come before the opening.
