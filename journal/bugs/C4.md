# C4: a late "cleared" frame saved an empty validator, and every later start panicked

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The frame was handled while the validator's erasure was being saved.

**Cause.** `Contents.Change` made an empty validator for an unknown key. A late verdict of our own check could do the same.

**Fix.** `Change` does nothing for an unknown key, and `DB.Update` saves no validator without a certificate. A vault that has one drops it as it is read, and keeps all shares and limits.

**Cost.** None beyond that of [C3](C3.md).

**Tests.** `TestALateClearanceLeavesNoEmptyValidatorInTheVault`, and those of `sharedb/mend_test.go`.

**Attacked.** Read for another way to save a validator with no certificate. Only `Learn` adds one. Nothing more was run.
