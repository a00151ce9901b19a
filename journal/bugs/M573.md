# M573: one member's word made a repeated import take a validator out of service

**Status.** Fixed.

Case: one-liar-makes-import-start-over

**Found by.** An outside tester, on real processes.

**How it showed.** One member of four said that it had found a doppelganger. The repeat that the status advised dealt the key again, and four attestations were missed in the new check.

**Cause.** Any member's sighting ordered a second import.

**Fix.** It does not while 2f + 1 members have passed the check. A longer history still orders one, so a client that did sign is not ignored. The status says that such a member may be wrong.

**Cost.** A lone member that refuses the key is replaced, or waits for an import with more history.

**Test.** `TestOneMembersSightingOrdersNoSecondImportOfAKeyThatSigns`.
