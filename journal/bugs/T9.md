# T9: A dropped retirement or bar blocked nothing

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A takeover dropped the eviction of three operators, and the next command gave them a threshold of a key.

**Cause.** Commands looked only at dropped sharings, moves and the standing rule.

**Fix.** A takeover closes every open move. No command touches a key until the dropped retirements and bars are ordered again, which `pool apply --dropped` does. It bars a witness, which cannot be retired. See [the gate](../decisions/takeover-gate.md).

**Cost.** A thief's dropped eviction blocks too, until the owner bars that operator and lifts the bar.

**Tests.** `TestOperatorsWhoseRetirementWasDroppedGetNoKey`, `TestNoMoveIsDealtWhileTheBarOfItsNewcomersIsDropped`, `TestAnEvictionThatWasUndoneOrThatCameBackBlocksNothing`, `TestAnOperatorThatIsAdmittedForADroppedSharingIsRetiredAgain`.

**Attacked.** Broken twice, and fixed again. Dropped hard labels and corrections of labels blocked nothing, and unlike at c99aaf23 never came back, although they keep one party from a threshold as a bar does. They now shut the gate, and come back.
After a fork, an older word of the kept branch passed for a later word on an eviction. Only a mandate after the takeover counts now. Neither rule is in the model.
Tests: `TestOperatorsWhoseCommonLabelWasDroppedGetNoKeyTogether`, `TestDroppedHardLabelsComeBack`, `TestOfTwoDroppedWordsOnALabelTheLaterComesBack`, `TestAnEvictionOfOneForkIsNotUndoneByAnOlderWordOfTheOther`.
