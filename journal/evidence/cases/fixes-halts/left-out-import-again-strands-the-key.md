# Importing a left-out key again at its holders strands it, if v0.2.0 had reshared it

**Kind:** the pool can no longer sign for the validator, move it, stop it or exit it. The owner still has the keystore, but is told not to use it, and the pool keeps the claim.

**Promise:** CHANGELOG.md ("import that key again"), docs/pool.md#import-keys ("Run the import again, or take the key back"), B15.

**Trigger:** Restored witnesses migrate without an import and its later refresh. The holders stop. `pool import` at the same members gets its switch final, and fails: "no member shows its certificate". From then on `pool import`, also at other members, and `pool stop` fail with "we have handed it over to another sharing". `pool move` and `pool exit` fail too.

**Cause (read only):** the vault keeps generation 1 and the limit of generation 0 from the left-out branch. `Contents.CheckFits` compares only the same generation, which is erased, so the members store the new share and sign receipts. The new generation 0 then lies under `Newest()`, and the old `Limit`, which is named by pool, key and generation alone, bars each handover.

With no refresh and only three of the holders in the new committee, they refuse before the switch. `pool discard` and other members then work.

**A fix to try:** refuse the deal while the vault has a later generation or a limit of that key, or drop a left-out branch's generations and limits once its shares are ended.
