# M858: under Izar, a new generation began before its members had its secrets

**Status.** Fixed. Found by an outside tester. Case: handover-outruns-the-new-secrets.

**How it showed.** With short epochs, four of six refreshes lost the attestations of one or two epochs.

**Cause.** A member that stays derived the new coin and veil keys only every four slots.

**Fix.** It derives them in the change of the vault that saves the new certificate.

**Cost.** None.

**Test.** `TestARefreshUnderIzarLosesNoAttestation`.
