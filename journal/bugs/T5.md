# T5: an exit's mandate is good for ever

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The owner saved exits. Three days and a new hot key later, a thief of that key had them signed again, with the mandate that one member had been shown.

**Cause.** An exit takes no entry, so nothing uses its mandate up, and a member checked only the signatures.

**Fix.** The mandate names a last moment and the hot key, and each member checks both. It counts for an hour, or for seven days if the guardian is offline. `pool sign` prints that moment.
The limits lie in `previous_mandate`, which was zero in an exit. A new version of the mandate would have made operators of the release before refuse every entry of the log.

**Cost.** This changes the protocol. A member of the release before refuses the new mandate, and a member of this one refuses the old, also from a file that is signed already.
So during an upgrade a validator exits only if the pool and 2f + 1 members have the same release. Saved exits are not touched.
Until the mandate expires, a thief of that same hot key can still use it. `pool hot-key` ends that at once, and also voids a draft that is with the guardian.

**Tests.** `TestAThiefOfTheHotKeyExitsNoValidatorByAnOldMandate`, `TestAnExitsMandateExpiresUnderTheSameHotKey`, `TestAnExitsMandateCountsOnlyWithinItsLimits`.

**Attacked.** By reading only. The limits are under the guardian's signature, a member compares the key that the connection has proved, and an exit's mandate is not chained whatever `previous_mandate` holds. Nothing was found beyond the stated cost.
