# T3: commands that reach nobody exit 0 and say that all is done

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With every operator paused, `pool cancel --all` said "No mandate waits" while a thief's did. `policy`, `rule --withdraw` and `exit --all` succeeded too, and did nothing.

**Cause.** Reading the log succeeds with nobody heard, since exits and takeovers must go on then. A command that found nothing to do in its old log never needed a witness.

**Fix.** `Pool.CheckCurrent` fails if a command has read the log while over f witnesses were silent or had other entries, unless it has got an entry decided since.
Every command does what it can, and then fails by that check, in one place. A command must opt out, and those do whose success is true whatever the log lacks:
`exit` with named keys or a signed mandate, `cancel` with named ids, `add` with only later records, `stop`, `takeover` and `serve`.

**Cost.** While over f witnesses are away, scripts see a failure from `pool status`, `pool plan`, `pool exit --all` and the others, though what they did stands.

**Tests.** `TestNoCommandThatReachesNobodySucceeds`, `TestALogIsCurrentOnlyOnTheWordOfEnoughWitnesses`.

**Attacked.** A command that ended in a draft for an offline guardian did not say that its log might be behind. So `pool exit --all` could draft too few exits in silence, and `pool apply` needs no witness for those.
It now warns: `TestADraftFromALogThatMayBeBehindSaysSo`. Witnesses with other entries count as unheard, so a fork gets the same warning. The draft is still written, since an exit must not need the witnesses.
