# M2701: beside a member of v0.3.1, a leader loses a Gloas block with a false envelope

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** Reading, after the fix of [M2700](M2700.md).

**How it shows.** Three members of four run this release, and one of those lies. It shows its false envelope only to the member of v0.3.1, which finds the block invalid. The other two vote for the block alone, and the liar lets one of them see a quorum. Each later leader is bound to a block that has two votes. Nobody but the old member has a reason to blame the liar, so it can do that whenever it leads.

**Cause.** Envelopes [trail](../decisions/trailing-envelopes.md) once 2f other members have announced this release, and liars may be among those.

**Why it stays.** The cure is to let no envelope trail beside a linked member of v0.3.1. But any liar can pose as one, and would so bring back the long turns of large blocks for good: far committees of seven landed 269 of 280 blocks with those. To heed the pose only until `pool upgrade` would be right, and was not built. The bug ends with the committee's last upgrade, and no public network has Gloas yet.

**Cost.** The self-built blocks of over 272 KiB that the liar leads. It earns nothing by that, and nothing is slashable.

**Test.** Expected to fail: `TestAFalseEnvelopeCostsNoBlockBesideAnEarlierRelease`. There the earlier release is a member that announces nothing. The play `envelopes-old` has the real program, and its liar has not lost a block in six runs. In the two that we traced, that member signed, and published the false envelope. It probably had the whole body only after its vote.
