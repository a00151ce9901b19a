# M87: a liar's late echo began a vote's pause anew, so that the vote outlasted its command's timeout

**Status.** Fixed. It came with the pause of [S21](S21.md), and was in no release.

**How it showed.** In virtual time, a lying witness kept back its echo of one telling, and gave it while the next vote paused for that liar. The vote took 25 s, and a command waits for 15 s.
By arithmetic, four liars among 13 witnesses could have failed every round so. That takes two ends of an excuse for each round, and they get 36 in two minutes.

**Cause.** Any echo ended an excuse, also that of an earlier telling. The vote under way still lacked its own echo, and so excused that witness again.

**Fix.** While a vote is under way, only an echo of its own telling ends an excuse (`endExcuse` in `logkeeper/telling.go`). So a vote waits for 13 s at most once enough have echoed.
The model lets an excuse end at any time or never, so it covers this as it is.

**Cost.** A witness whose echoes each come after the next vote has begun stays excused until the votes rest, and for up to a minute more.

**Tests.** `TestALateEchoMakesNoVotePauseTwice`, which failed before.

**Attacked**, by reading only. An excuse can only end later than before, which the model allows. The vote itself is unchanged.
