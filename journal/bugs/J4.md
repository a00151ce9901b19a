# J4: Tests were loosened

**Status.** Fixed: the old forms are back, and the costs are recorded here.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A reading of the tests' history found a fault test whose limit had been tripled, and three that had changed although their old forms still pass.

**Cause.** Each was changed together with the code, and not beside its old form.

**Fix.**

| What had changed | Now |
|---|---|
| `TestALeaderThatLiedLatelyIsPassedOver`: 100 became 300 ms | It also holds the passing over itself: the next leader must propose within one step of 10 ms. The 300 ms stay, for the bulk |
| `TestALeaderGainsNoTrustByMakingItsBlockLarge` (`654082ad`) | Its old form is `TestALeaderGainsNoTrustByALargeBlockThatIsBuiltAtOnce` |
| `TestAnEarlierGenesisAtOneStartBlocksNothing` (`2494e82e`) | Its old form is `TestAMuchEarlierGenesisAtOneStartBlocksNothing` |
| `scenarios/demo.yaml` (`eb145640`) | Its old form is `scenarios/faults/liar-and-early-old-disk.yaml`, which `make scenarios` runs |

**Cost.** These are what the earlier changes of design cost, by [the check of changed tests](../evidence/changed-tests.md#looser-because-the-design-has-changed).

- Members wait for a large block's bulk, which [M4](M4.md) needs. After a liar is passed over, a block of 1 MiB lands after 220 ms, and no longer within 100.
- A leader needs a round trip to see that its bulk is slow. Such a block lands after 1,700 ms, and no longer within 1,550.
- A leader that hears nobody gives no go-ahead. Its block once landed by 1.2 s, and now the next leader's lands by 3 s.
- A collector waits 10 ms less for a far member's partial. That costs two pairings, and no duty.

**Tests.** Those of the table.
