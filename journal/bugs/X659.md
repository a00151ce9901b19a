# X659: `pool apply --guardian` signed another committee than its file named

**Status.** Fixed.

Case: apply-signs-another-committee

**Found by.** An outside tester.

**How it showed.** With a newcomer down, the command seated the member that the file had ordered out, and exited 0.

**Cause.** It ended like `pool resume`, which exchanges a failed newcomer and signs that with any key at hand.

**Fix.** `ResumeOrdered` uses no guardian key and exchanges nobody. It fails, and names the member. It runs only for a file that opens moves.

**Cost.** If a newcomer of a drafted `pool replace` is down, that command must be drafted again.

**Test.** `TestApplyExchangesNoMember`.
