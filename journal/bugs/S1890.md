# S1890: `--risk-slashing` gives a key a second committee

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). It lies outside the [safety assumptions](../../docs/safety.md#assumptions).

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** One pool has imported a key, and its members are down. The owner overrides its claim, and a second pool deals the key. Eight operators then have shares.

**Why no full fix is possible.** Members that are down look like members that are lost for good, and only the owner knows which they are. Without the flag, a lost pool's claim would bar the key for ever. Members could stop once they read that their claim is taken, but those with no execution node would sign on; that was not built.

**Test.** Expected to fail: `TestRiskSlashingGivesNoKeyASecondCommittee`.
