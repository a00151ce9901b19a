# `pool resize` from 7 to 4 keeps dead members and drops healthy ones, and every repeat fails
Kind: broken promise
Takes: a committee of 7 with two dead members
Breaks: P62; `pool resize --help`, "It needs a threshold of each committee"
Seen: 2 of 2 runs; control 0 of 1

Five members are healthy, and the command has just surveyed them. In one run, for 15 of 16 validators, it pays for a mandate that names one or both dead members. It fails with "the same command tries them again", and the repeat tries the same members. For 11 it offers `--without`, which would leave a committee with no member to spare while two healthy ones are dropped. `pool move` can name the members instead.

Cause (read): `planner.Resize` gives `placement.Refit` no preferred members. After the failure, `Pool.nextMembers` exchanges only newcomers, and a smaller committee has none.

Fix to try: prefer the members that answer and hold their shares. When a committee shrinks, exchange a member that has failed too.
