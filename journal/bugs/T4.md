# T4: a thief of the guardian hides validators from the status and from `pool exit`

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** After one order to give a funded key up, the status showed no validator, and `pool exit` signed nothing, even for the named key.

**Cause.** Every command passed over a key that the log had given up. The log cannot know whether a key has a deposit.

**Fix.** Each survey also asks the members of given-up keys. Such a key counts as a validator if the folder has written its deposit, or if it has a certificate and a member says that it signs with it.
The status then says so. `pool replace` and any other resharing take it back, before they retire anybody. `pool exit` takes any given-up key that is named, and `--all` adds each that the chain shows with the pool's address.

**Cost.** One lying member can bring back into the status a key that has a certificate and was rightly given up.
If a thief has also retired a member, the key can be exited, but moves only once that operator is admitted again.

**Tests.** `TestAThiefOfTheGuardianHidesNoValidatorFromAnExit`, `TestAFundedKeyThatWasGivenUpIsShownAndMoved`, `TestAGivenUpKeyWithARetiredMemberHoldsUpNoOtherKey`.

**Attacked.** A given-up key is taken back after a takeover, also if that has dropped the resharing which took it back: `TestAGivenUpKeyIsTakenBackAcrossATakeover`. Nothing was found.
