# S1700: the holders of an import that the migration leaves out sign on

**Status.** Fixed. Case: left-out-import-signs-on.

**Found by** an outside tester, as a lead with no slashing. A developer then kept the holders' execution node down.

**How it showed.** Restored witnesses migrated a pool without an import of v0.2.0. The holders read that opening, and signed on. While their nodes were down, the owner imported the silent keys to other members. The holders' beacon node came back, and 6 of 6 validators were slashed (one run on real processes).
In the tester's runs both nodes came back. The holders then read the second import, which has the same validator id, and that ended their shares.

**Cause.** An opening ended no share of a validator that its log lacked altogether, and it lifted the lease. The migration also claims no key that it does not know.

**Fix.** An opening ends each share of an import that its log lacks. A generated key signs on, since only its former members can come by it: see [S1880](S1880.md). The model's control is `sparesUnnamed`. In the same case no key now attests after the migration, and nobody is slashed.

**Cost.** Such a key stops until its owner imports it again. With no keystore left, it can only leave by a withdrawal request.

**Test.** `TestAnOpeningEndsALeftOutImportButNoLeftOutGeneratedKey`.
