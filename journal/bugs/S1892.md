# S1892: a migration that leaves out a stop brings the key back beside its next pool

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). v0.3.0 has it too. Case: left-out-stop-signs-twice.

**Found by** an outside tester.

**How it shows.** On v0.2.0 an imported key is stopped, and goes to a second pool. The first pool's operators and its machine are restored to before the stop, upgrade, and migrate with no doubt. 6 of 6 validators were slashed, on real processes.

**Cause.** An opening lets views pass each idle key that its log has. That is safe after a left-out move, whose holders read the opening and stop. The next pool reads no such opening, and the members' claim does not see that of the whole key.

**The attempt that failed.** We let no opening pass an idle imported key. The marked test then passed. But a healthy pool's imported key landed 0 of 5 votes after its migration, from the folders of both earlier releases, and again after a restore of all members. Only a vouch would end that, and on a restored disk a vouch is not safe. So we took that out.

**Not built.** An idle imported key could repeat its doppelganger check before an opening passes it, or `pool migrate` could doubt one that is live on the chain. Either would narrow this to a next pool that is silent just then. There was no time to build and try that.
No rule closes it for such a pool on v0.2.0: the restored folders and the chain are then those of a pool that has lain idle.

**Test.** Expected to fail: `TestAnOpeningThatLacksAStopBringsBackNoKeyThatIsLiveElsewhere`.
