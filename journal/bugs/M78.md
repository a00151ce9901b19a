# M78: a command of v0.1.0 changed nothing while only some witnesses were upgraded

**Status.** Fixed. It was what the fix of [M48](M48.md) had left.

**Found by** [the seventh check](../evidence/seventh-check.md), with real processes.

**How it showed.** Four witnesses were upgraded from `c99aaf23` one by one, and the pool's command last. With two and with three upgraded, an import and a refresh were refused.
The witnesses' refusal named `pool gone`, which that command lacks, and did not say to upgrade it. With one or four upgraded, or with the new command, all went through. Breaks P34 of [the promises](../evidence/promises.md).

**Cause.** It was the command that showed the upgraded witnesses the others' prepares, and v0.1.0 has no such step.

**Fix.** A witness cannot fetch those prepares, since v0.1.0 gives them only to the hot key. But the command asks all witnesses at once, and their standings then show its round.
So a witness that is asked to prepare, and has not caught up, calls those that it has not heard for up to 2 s (`logkeeper/precedent.go`). A standing stands for an answer, for that one prepare, if it shows all that an answer would:

- Its log ends where ours does, and it has come to the proposal's round. So it has left the rounds in which we can have voted.
- We have taken its lock, and hold all its notices.
- It does not say that it has lost anything, or that it is catching up itself.

That is rule 5 of the model, in `prepareBeside`. Every search of `vote.go` has it, with those of snapshots. The refusal also says to upgrade a command that has no `pool gone`.

**Cost.** Beside a dead witness, a witness that is catching up refuses a prepare up to 2 s later. No format or step has changed.

**Tests.** `TestAnEarlierCommandRefreshesWhileHalfOfTheWitnessesAreUpgraded` (`internal/pool/coordinator`), `TestAStandingStandsForAnAnswerOnlyWithAllThatAnAnswerShows` (`internal/node/logkeeper`), and the model's controls `anyStanding` and `lockNotShown`.
In the first of these, no witness could call another, so no fix could have passed it. The two that restart now can, and their own challenges are cut as the command's are. It still fails without the fix.
With real processes, four witnesses were upgraded from `c99aaf23` one by one, and that release's `pool refresh` went through after each, in 5 to 7 s. Without the fix it failed after the second and the third. That was one run each, and no import was tried.

**Attacked.** No second vote was found. With real processes and the command of v0.1.0, 16 rival entries were tried, with one to three of four witnesses upgraded. Two had gone back to disks from before the entry, and in 12 rounds those of v0.1.0 that had it kept only its lock. The log never forked, and it did once all four went back.
That command's import and refresh went through after each upgrade, with four witnesses and with seven. Snapshots and a witness that forges its standing were only read: no way was found in which a standing counts for more than an answer.
