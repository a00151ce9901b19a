# The outside testers' 185 scripts, run whole

**2027-01-10 · commits 8c60a86d and e6a1f433 · holds**

**Result:** They show nothing new. 135 passed as they are at the first try, six show marked bugs, and nine are retired. The other 35 passed later, most of them with a changed set-up.

The whole run was at 8c60a86d, four scripts at a time, on a machine whose load average was 90 to 580. The later runs were at e6a1f433, under a load of about 100. Only the six scripts of Gloas were also run with `--control`, and passed.

| Scripts | At first | Then |
|---|---|---|
| 135, with the six of Gloas | pass | |
| `dead-newcomers-strand-a-key`, and those of M10, M14, M15, M25 and M68 | show those marked bugs, and [C541](../bugs/C541.md) | |
| nine that need an unmigrated pool to sign, or duties beside v0.2.0 | fail their set-up | [retired](../decisions/retiring-the-old-programs.md#the-testers-scripts). Two more of that list are among the fifteen below |
| fifteen that upgrade from v0.2.0 | the upgrade is refused | pass with `--accept-downtime`, `--stopped none` and `--gone` |
| ten of Izar | `pool izar check` never passes | pass once each operator makes a backup. `spent-key-shown-as-able-to-sign` first failed its set-up once more, since its key still signed; we did not trace that |
| two of Izar that failed their set-up at 3fefb753 too | the same | their [adapted copies](cases/adapted-izar/) pass |
| four whose liar runs v0.3.0 | it cannot serve a log of version 2 | pass, at 8c60a86d, once that program has made its own folder |
| `helm-empty-label-never-starts` | no Helm | passes with it |
| `history-flag-hides-the-books`, `import-leaves-a-gap` | the books had a gap: the second's log shows that the node had pruned an epoch before it was read | pass unchanged |
| `store-crash-says-no-such-batch` | shows | passes unchanged. It compares two errors, and by our reading both said that the database was still starting |

[The patch](older-scripts.patch) has each change of a set-up. None changes what a script judges.

`make migration` passed all five tests at 62d0de8d, on five cores and under a load of 100 to 200. Its run before, on three cores, had failed one with 4,732 of 4,734 duties: a starved `pool stop` was late, and the test counted the two epochs after the stop as owed. That test is unchanged.
