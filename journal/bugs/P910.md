# P910: auto-replace unseated two operators within one pause

**Status.** Fixed.

Case: second-death-skips-the-pause

**Found by.** A tester.

**How it showed.** Dave was replaced, got a new seat, and was replaced again after the pause. Carol followed under 30 s later, with a pause of 70 s.

**Cause.** The log begins a pause only when the leaver differs from the last.

**Fix.** `State.PauseEnd` also counts a later replacement of the same leaver, once that is dealt. The auto-replacer waits for it, and members accuse nobody before it, so it binds a thief of the hot key too. The fold is unchanged, since v0.3.0 must judge each record alike. So against a thief it takes one honest accuser that has upgraded.

**Cost.** None.

**Test.** `TestASecondReplacementOfOneOperatorBeginsAPause`.
