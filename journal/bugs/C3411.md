# C3411: a member that gets a handover's certificate first stops an epoch early

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). Case: handover-silences-a-member-for-an-epoch.

**Found by** an outside tester (a model).

**How it shows.** One member's node shows finality a slot late, so three others make the certificate without it. Its old share stops at once. Another member then dies, and 21 to 24 of 32 attestations land in that epoch.

**Cause.** `mayHaveEnded` supersedes a share with no stored limit if the log does not back the certificate yet, or if its watermark is not the earliest. The member may be back from a backup, and have forgotten a promise for an earlier watermark.

**Fix.** Not attempted. The vault cannot tell whether its member has run throughout: only the start check knows. The lead is to store the limit without superseding, where that generation has passed the start check and has signed nothing over the limit.
A stored limit is also a licence to promise it, and restored images of v0.3.0 to v0.4.0 would read it so. That needs a model beside those images, and a mistake slashes, while the bug costs a part of one epoch.

**Test.** Marked as expected to fail: `TestAMemberThatGetsTheCertificateFirstSignsUntilTheWatermark`.
