# L738: a running operator did not mend a vault whose beginning was ruined

**Status.** Fixed. Found by an outside tester. Case: vault-with-a-ruined-start-is-not-mended.

**How it showed.** With the first 8 KiB of the vault zeroed, `splitkey restart` dropped the only good copy.

**Cause.** The fix of [L581](L581.md) took such a file for another vault, and did not read one with a second name.

**Fix.** A file that does not begin as a vault counts as damaged. One that cannot be edited is read whole.

**Cost.** None.

**Test.** `TestAVaultWithARuinedBeginningOrASecondNameIsDamaged`.
