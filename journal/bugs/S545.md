# S545: images of v0.2.0 that no upgraded operator answers sign after a migration

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

Case: old-program-after-migration

**Found by** an outside tester.

**How it showed.** Three witnesses came back from images with v0.2.0 while all other operators that they knew were down. They cleared each other, and signed.

**Cause.** This is what [S532](S532.md) leaves. Only an upgraded operator can show v0.2.0 the dead end.

**Fix.** None is possible. Such images hear only what they would hear after a power cut, they read no chain, and their program cannot be changed.

**Cost.** None.

**Test.** Marked as expected to fail: `TestScriptAPoolsImagesThatNobodyAnswersSignNothingOnceItMigrates`, which `make migration` runs.
