# S1890: `--risk-slashing` gives a key a second committee

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** One pool has imported a key, and its members are down. The owner overrides its claim, and a second pool deals the key. Eight operators then have shares.

**Cause.** Members that are down look like members that are lost for good, and no member reads a claim. Without the flag, a lost pool's claim would bar the key for ever.

**The fix, which is not built.** This was filed as beyond any program, since a member with no execution node would never read that its claim is taken. But it need not read that. The claim can be a lease:

1. An import's record names the address of its claim, which today only the whole key derives.
2. A member signs for an imported key in epoch E only if it has proved that its pool held that claim in a final block of epoch E - L or later. It proves that as it does [the log's word](../decisions/state-proofs.md).
3. A pool that overrides a claim in epoch B starts the key over B + L.

A member that comes back, or is cut off, then stops by itself. The price is that imported keys stop after L epochs with no finality or no execution node, and that the flag waits as long. With an L of days, both should be rare.
It needs a new fold, a model, and a second import of each key that has no address in its record. It binds only once 2f + 1 members have it, and members on v0.3.1 do not. A members' claim must not count, since a thief of the hot key can release that. It was too large for the day.

**A cheaper form, also not built.** The second pool deals a key only once its claim is final, and its members then wait for two epochs with no vote. So the first committee has been silent for two epochs since the claim was taken. A member then need not keep proving its claim: it must prove it once after each such silence, before it signs again. The flag waits no longer, and a key that votes on pays nothing. A member that is back after two epochs would need its execution node for one proof of each imported key. It still needs the claim's address, a model, and a rule for votes that were signed and never reached the chain.

**Why the flag is not simply removed.** Its owner has the whole key, and would run it in a plain client at the same risk. A key whose pool is lost can now come here by [consolidation](../../docs/integrations.md#bring-the-stake-with-no-key) instead, which has no such risk.

**Test.** Expected to fail: `TestRiskSlashingGivesNoKeyASecondCommittee`. That counts shares, so the fix needs a successor that counts signatures.
