# M1846: an upgrade's restart passed a lost definition

**Status.** Fixed. Found by an outside tester. Case: upgrade-passes-a-lost-definition.

**How it showed.** A worker of v0.3.0 had lost a pool's definition, and signed on. After `splitkey restart`, the new one did not.

**Cause.** Only the running worker looked, and v0.3.0 does not.

**Fix.** The command looks too, once it has opened the vault. [M1840](M1840.md) is what is left.

**Cost.** An operator of v0.3.0 that has a share and cannot get the definition again must restart its service to upgrade.

**Test.** `TestAnUpgradeIsRefusedOnceASharesDefinitionIsGone`.
