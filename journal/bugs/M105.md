# M105: a key stays stopped if only its first shares are left, and their certificate is lost

**Status.** Fixed. **Found by** the sweep of 10,000 drawn histories, in 2,004,763, 2,006,157 and 2,007,891. A later sweep met it beside a dead member, in one run of three of 2,014,121.

**How it showed.** Three or four members of four went back to backups that were made after a key's first shares were stored, and before their certificate came. That lost the later shares. The pool's store lacked that certificate too.
A threshold of the first shares was there, but every command failed.

**Cause.** A member deals only a certified share. The pool made a certificate anew for every generation but the first, once there was a later one.

**Fix.** It does so for a generated key's first generation too. That takes every member's receipt. So a member that has erased its share signs its receipt again, if it has a later certificate, which proves that it had signed.

The first try wanted a share at every member, and 2,004,763 still failed. The second needed every first member to answer, which none does for an erased share after a takeover ([T31](T31.md)).
So a log now backs a first certificate with 2f + 1 receipts, once it has a later generation. Until then it takes all, as before. No member signs a deposit by a certificate that lacks one. `model/pool/first.pml` searches that rule.
The shares come back as they would by the lost certificate: they sign nothing from the later generation's watermark on, and only deal.

**An imported key** needs only a threshold of receipts, but also the whole key. The status now asks for `pool import`, which certifies the first shares again, under a new watermark over each logged or dropped one. They sign nothing, and `pool resume` deals the next generation from them.
That import refuses a history that the pool lacks, since a liar may have denied its later share. It costs a doppelganger check, unless some member has a later certificate.
After a takeover that check needs the owner's word: see [M116](M116.md). To end it on the strength of a logged generation was rejected by reading: the hot key can log one for any open mandate, while the check still runs.
`coordinator/firstshares_test.go` has five cases that failed first. `TestAnImportedKeySignsAgainFromItsFirstShares` runs whole operators in virtual time.

**Cost.** The step `show` can answer with a receipt whose sharing is blank. An earlier command takes that for "no share", as before. An earlier release refuses a generated key's first certificate that lacks a receipt.

**Tests.** `TestFirstSharesAreCertifiedAgainIfAllLaterOnesAreLost` failed first. `TestAMemberRepeatsNoReceiptThatItMayNeverHaveSigned` bounds the new answer. The three histories pass.
`TestFirstSharesAreCertifiedAgainBesideADeadMember` failed until a threshold would do, and `TestNoFirstCertificateLacksAReceiptBeforeAResharing` bounds that. `TestSeedsThatOnceEndedStopped` has 2,014,121.

**Attacked**, before a threshold of receipts would do. With real processes, three members and the store went back, or the store was lost. After a refresh, `pool resume` brought the key back. After a move, the first members did not get the key back, also while its successors were cut off. No run had a double vote.
One hole was shown in the coordinator's tests, and not with real processes: a member signed the logged first digest unseen. After a takeover of v0.1.0 that dropped it, a thief of the hot key could log any digest there, and so have each member's identity key sign it.
That is [T31](T31.md), which is fixed.

**Attacked** afterwards, with real processes. An imported key signed again from its first shares, with three or four members restored, and also after a takeover; so did a generated key beside a dead member. After a move the first members did not get the key back. Two bugs were found: the mending import promised a check that did not run (M117), and a key that this check saw live was stuck for good (M118).

**Attacked** afterwards, with real processes. With real processes, an imported key signed again from its first shares in three runs: with three members restored, with four, and after a takeover. The rule of 2f + 1 receipts was only read: no way to a deposit, or past `splitkey verify`, was seen for a key that was never reshared.
