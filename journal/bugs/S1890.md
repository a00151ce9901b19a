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

**Test.** Expected to fail: `TestRiskSlashingGivesNoKeyASecondCommittee`. That counts shares, so the fix needs a successor that counts signatures.
