# X657: a listing put a waiting guardian in force

**Status.** Fixed.

Case: listing-confirms-a-new-guardian

**Found by.** An outside tester.

**How it showed.** `pool withdrawal-address` with no argument sent the second record of a new guardian, and did not say so. Any draft, plan or mistyped name of an operator did the same.

**Cause.** Each of them began by confirming every mandate whose delay had passed.

**Fix.** A folder that is open for reading confirms nothing. A command without the guardian confirms only the admissions and addresses that its seats may need. A new guardian is confirmed only by `pool resume`, by its own command or file, or with one of its keys at hand. Every confirmation is printed.

**Cost.** After its delay, a new guardian that is offline needs one `pool resume`, as the status has always advised.

**Test.** `TestOnlyItsOwnKeysOrCommandConfirmAGuardian`.
