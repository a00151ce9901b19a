# W1212: the status counted on a liar that one peer called absent

**Status.** Fixed. Found by a tester. Case: status-passes-a-committee-that-signs-nothing.

**How it showed.** Beside a dead member, no vote landed for twelve epochs, and `pool status` exited 0.

**Cause.** One peer said "lying" and the other "absent". Each word was held against f by itself.

**Fix.** A word of lying counts towards absence too.

**Test.** `TestAMemberThatOneCallsALiarAndAnotherAbsentIsNotCountedOn`.
