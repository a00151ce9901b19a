# M105: a key stays stopped if only its first shares are left, and their certificate is lost

**Status.** Open if a first member can no longer sign its receipt, as after any takeover ([T31](T31.md)). For an imported key it is open only after a takeover, if no certificate of any generation is left. **Found by** the sweep of 10,000 drawn histories, in 2,004,763, 2,006,157 and 2,007,891.

**How it showed.** Three or four members of four went back to backups that were made after a key's first shares were stored, and before their certificate came. That lost the later shares. The pool's store lacked that certificate too.
A threshold of the first shares was there, but every command failed.

**Cause.** A member deals only a certified share. The pool made a certificate anew for every generation but the first, once there was a later one.

**Fix.** It does so for a generated key's first generation too. That takes every member's receipt. So a member that has erased its share signs its receipt again, if it has a later certificate, which proves that it had signed.

**What is left.** The first try wanted a share at every member, and 2,004,763 still failed. The second needs every first member to answer, with its share or a later certificate.
A first certificate with fewer receipts would close that. But no release accepts one, and the rule that all have signed is what keeps a deposit from a key that some member lacks. That was not tried.

**An imported key** needs only a threshold of receipts, but also the whole key. The status now asks for `pool import`, which certifies the first shares again, under a new watermark over each logged or dropped one. They sign nothing, and `pool resume` deals the next generation from them.
That import refuses a history that the pool lacks, since a liar may have denied its later share. It costs a doppelganger check, unless some member has a later certificate.
After a takeover that check never ends ([S118](S118.md)), and the log takes no new first sharing of a reshared key. To end it on the strength of a logged generation was rejected by reading: the hot key can log one for any open mandate, while the check still runs.
The command says so, and the owner still has the keystore. `coordinator/firstshares_test.go` has four cases that failed first, and that last one as a marked test. `TestAnImportedKeySignsAgainFromItsFirstShares` runs whole operators in virtual time.

**Cost.** The step `show` can answer with a receipt whose sharing is blank. An earlier command takes that for "no share", as before.

**Tests.** `TestFirstSharesAreCertifiedAgainIfAllLaterOnesAreLost` failed first. `TestAMemberRepeatsNoReceiptThatItMayNeverHaveSigned` bounds the new answer. The three histories pass.
`TestFirstSharesAreCertifiedAgainBesideADeadMember` is marked as expected to fail.

**Attacked.** With real processes, three members and the store went back, or the store was lost. After a refresh, `pool resume` brought the key back. After a move, the first members did not get the key back, also while its successors were cut off. No run had a double vote.
One hole was shown in the coordinator's tests, and not with real processes: a member signed the logged first digest unseen. After a takeover of v0.1.0 that dropped it, a thief of the hot key could log any digest there, and so have each member's identity key sign it.
That is [T31](T31.md), which is fixed.
