# C1894: a key whose move was left out stops once its members meet a holder

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). Case: left-out-holder-as-peer-strands-the-key.

**Found by** an outside tester.

**How it shows.** A migration leaves out a move, so its holders stop and the former members sign. Any dealing then seats two of those members beside a holder. The key casts no vote again, and can only exit. So the refusal of [C1885](C1885.md) comes too late if former members stay in the committee.

**Cause.** The dealing makes them peers. The holder sends the left-out certificate, and a member ends its share for any certificate that its own committee has signed.

**The attempt that we took out.** A member ignored each certificate of the old log that its final, open log does not back. The marked test then passed. But that certificate is also all that stops restored former members beside holders on v0.2.0 ([S545](S545.md)), or after a left-out stop ([S1892](S1892.md)). That is by reading. We kept the stop, since the other outcome is a slashing.

**Not built.** The members could go on once 2f + 1 holders have said that their shares have ended.

**Test.** Expected to fail: `TestAKeyWhoseMoveIsLeftOutSignsOnAfterADealingWithItsHolders`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** Still open, and unchanged. The certificate that ends the share is still all that stops restored former members beside holders on an earlier release.
