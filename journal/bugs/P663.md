# P663: no guardian could exit a validator while a new guardian was not final

**Status.** Fixed.

Case: unfinal-guardian-blocks-exits

**Found by.** An outside tester.

**How it showed.** `pool exit` refused the old key, and the members refused the new one. No message named finality.

**Cause.** The members demand the quorums of the head's guardian and of the final one. The command took only the head's keys.

**Fix.** For an exit it takes both. With one of them it writes a draft, and names the cause.

**Cost.** None.

**Test.** `TestAnExitTakesBothGuardiansUntilTheNewOneIsFinal`.
