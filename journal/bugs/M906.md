# M906: a new fee recipient cost every block of a committee with two members on v0.2.0

**Status.** Fixed.

Case: policy-beside-old-members

**Found by.** An outside tester.

**How it showed.** After the migration, `pool policy` exited 0. From its epoch on, 0 of 16 blocks landed.

**Cause.** v0.2.0 cannot read the chain's log, so each half refused the other's blocks. No command asked for the members' releases.

**Fix.** Before any policy is sent, by any route, the members of committees from before the migration are called. It is refused if one of those has an outdated member, and over f that are outdated or silent. A graffiti passes, and so does a return to the policy that the old members have. A committee whose absent members are all silent holds up nothing, since the rest of the pool may need the change. The first attempt called only with the hot key, and failed with the real programs: v0.2.0 refuses the key that the migration has named, and so looked dead. Those that refuse are now called as a reader too.

**Cost.** Up to two timeouts, in a migrated pool only.

**Test.** `TestAPolicyWaitsForTheOldMembersThatACommitteeNeeds`.
