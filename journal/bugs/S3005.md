# S3005: a vouch for restored disks surrounded votes that a linked member had

**Status.** Fixed. A vouch with no such witness is [S1345](S1345.md).

**Found by** an outside tester (a model), on real processes: vouch-ignores-a-peers-later-vote.

**How it showed.** Three members went back to old disks, and their node to an old source. The fourth never stopped. After `splitkey vouch` at each, or one `pool vouch`, 6 of 6 validators were slashed.

**Cause.** A vouch went by the disk alone.

**Fix.** Each member keeps, for each committee, the whole signature with the highest source that it has collected, and sends it before its reports. A source that rests on a vouch stays at or over each true one, in plans, reports and signing limits. Signatures are verified only once there is a vouch.

- A peer's plan would be simpler evidence, but a liar could then hold a vouch up.
- A member collects only about half of its committee's votes. So one signature binds all the validators of its pool.
- On the way: one refused vouch had switched off the peers' clocks' floor for every validator.

**What is left.** The signatures are in memory, so a witness that has restarted shows none. One that shares few validators may lack the last epoch's.

**Cost.** One frame with each answer to a request for reports, under the new tag 29. If a committee has signed a higher source than the chain now has, no vouch helps its pool's validators at the peers of its collectors until the chain has caught up.

**Test.** `TestAVouchGoesUnderNoSignatureThatAPeerCanShow`, and `TestAForgedSignatureHoldsNoVouchUp`.
