# M3503: one operator took all of its fellows' CPU with probes

**Status.** Fixed.

**Found by** an outside tester (a model). Case: probes-starve-a-fellow.

**How it showed.** A faulty operator kept twelve probes open at two fellows, and sent empty frames. 0 of 9 blocks landed.

**Cause.** Nothing counted a background connection's frames, or a key's probes.

**Fix.** Every background connection, also a ceremony's or a table's, is read at 20,000 frames and reads a second at most. An empty frame ends it. A key has four probes a day, and all keys 256. A probe ends once it is well over a gigabit.

**Cost.** A fifth measurement in a day goes without the peers that have taken four.

**Tests.** `TestNoProbeBringsMoreThanItsBudget` and `TestNobodyProbesUsWithoutEnd`.
