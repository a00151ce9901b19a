# S545: images of v0.2.0 that no upgraded operator answers sign after a migration

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#no-program-from-before-the-migration-runs), and that entry has the second reading of the argument below.

Case: old-program-after-migration

**Found by** an outside tester.

**How it showed.** Three witnesses came back from images with v0.2.0 while all other operators that they knew were down. They cleared each other, and signed.

**Cause.** This is what [S532](S532.md) leaves. Only an upgraded operator can show v0.2.0 the dead end.

**Fix.** None exists. [A model](../../model/chainlog/lookalikes.go) runs two histories side by side, and finds two that look the same to the images: a power cut before the migration, and a restore after a move.
v0.2.0 signs after the first, and cannot be changed. Nothing that a later release does reaches it, since its disk predates that release, nobody answers it, and it reads no contract. With one operator that answers, the same model tells them apart.

| Option | Verdict |
|---|---|
| The upgrade marks the operator's disk | The image replaces the disk |
| Upgraded operators call the images once they are back | v0.2.0 has signed by then, and takes no start check back for a dead end |
| The new members stop once they see a vote that is not theirs | Both committees vote in the same slot |
| No key of the old log ever leaves more than f of its first members | Safe, but each such key would have to exit before a second member is replaced, and none could be stopped |

Holders that run v0.2.0 through a migration have the same cause: they never read a halt. [S544](S544.md) stops only upgraded ones.
Nor does v0.2.0 read a claim. So its pool imports a key that another pool holds, and signs with it if that pool's members are down for its doppelganger check. Case: old-pool-imports-a-claimed-key.

**Cost.** None.

**Test.** `TestScriptAPoolsImagesThatNobodyAnswersTakeItsMigrationForAPowerCut` and `TestScriptAPoolsHaltStopsAllButHoldersOnTheSecondRelease` have replaced the marked tests, and `make migration` runs them. `TestWhatNoRuleOfTheMigrationCanTellApart` has the proof.
