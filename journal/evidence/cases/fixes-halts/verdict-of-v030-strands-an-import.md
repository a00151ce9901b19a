# Beside one dead member, a restored member never signs for an import that v0.3.0 has passed

**Kind:** validators stop for good, and the dead member cannot be replaced. New in 8f91ea75. docs/safety.md has the rule of 2f + 1, but no known issue has this cost.

**Promise:** P36, P27, B15: three members of four are healthy, linked and on this release, and the chain finalises.

**Trigger:** One member (or all, `--all-old`) ran v0.3.0 during the check, and has upgraded since. Bob backs up when `needs_backup` asks, which is during the check. The pass changes no fingerprint, so he is never asked again. At any later time Alice dies and Bob restores that backup. `--down` has no restore: Bob was down during the check.
No vote follows in 15 epochs. `pool move` away from Alice fails: "it takes 3 of the 4 that deal, and 2 are left". Only Alice's return or the keystore helps. `pool status` first blames the beacon node's liveness requests.

**Cause:** `weigh` (internal/node/doppelganger/verdicts.go) needs f + 1 firm verdicts or 2f + 1 of any kind. A pass by v0.3.0 never becomes firm, even after the committee has signed for epochs under this release. Bob's own check ends in `checkLater`, which needs the dead member's word.

**A fix to try:** make a pass firm once the member has seen its committee's threshold sign for that generation, and count the pass in `Contents.Fingerprint`.
