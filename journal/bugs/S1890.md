# S1890: `--risk-slashing` gives a key a second committee

**Status.** Fixed: [no flag overrides a claim](../decisions/no-override.md). That entry has the two designs that were not built, the costs, and what remains. The program of v0.3.1 keeps its flag.

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it showed.** One pool has imported a key, and its members are down. The owner overrides its claim, and a second pool deals the key. Eight operators then have shares.

**Cause.** Members that are down look like members that are lost for good, and no member reads a claim.

**Wrong guess.** We had kept the flag since its owner has the whole key, and would run it in a plain client at the same risk. But what that owner needs is the stake, and [a consolidation](../../docs/integrations.md#bring-the-stake-with-no-key) brings it with no risk.

**Tests.** `TestRiskSlashingGivesNoKeyASecondCommittee` now gives the flag on the command line, since the coordinator has no such input any more. `TestAPoolWhoseMembersAreGoneKeepsItsClaim` counts the shares, as the marked test did. `TestAKeyThatOnlyAnOldNoteShowsAsDealtWaitsForItsHoldersUpgrade`. The mutants `claim-is-overridden`, `import-asks-only-noted-holders`, `import-beside-two-old-holders` and `import-beside-outdated-holders`.
