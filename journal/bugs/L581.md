# L581: members confirmed shares that they had appended to a damaged vault

**Status.** Fixed.

Case: damaged-vault-takes-new-shares

**Found by.** An outside tester, on real processes.

**How it showed.** One bit flipped in two running members' vaults. A refresh succeeded, and all erased the old shares. Neither vault opened again, so the key was lost.

**Cause.** An append checked only the mark, the length and the pages that it leaves. A reader needs every page.

**Fix.** The operator keeps a checksum of each page, and reads the file back before each append, about once a minute, and as it stops. If a page differs, it writes the vault whole from memory, and logs that.

**Cost.** Each save reads the whole file, as a rule from the kernel's cache. Damage under that cache shows only once the page has left it.

**Test.** `TestNothingIsAppendedToADamagedVault` and `TestABackupInAVaultsPlaceIsNoDamage`.
