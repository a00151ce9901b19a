# T3509: the audit raised two false alarms

**Status.** Fixed.

**Found by** the authors of two checks (models).

**How it showed.** A partial counted as released late when its receiver had stood still. In a run that began on other programs, each partial at a reserve counted as at a wrong leaf.

**Cause.** The record knew only of planned pauses. And it did not say which release had sent a partial, so the audit judged all by v0.3.1's rules.

**Fix.** Each lab operator measures its own standstills, and notes one beside the partials that it reads just after it. A sender names its release. A partial that names none must break the rules of both releases. We did not go by the sender's stamp, since that would excuse a partial that our own queue had held.

**Cost.** Four wake-ups a second, in runs that record partials.

**Tests.** `TestAStandstillCountsOnlyWhileItsBacklogIsRead`, `TestAPartialOfAnUnknownReleaseMustBreakTheRulesOfBoth`, and two cases of `TestUnsafeRelease`.
