# W627: a reorg of one block failed a resharing as "withdrawn"

**Status.** Fixed.

Case: short-reorg-is-called-a-withdrawal

**Found by.** An outside tester.

**How it showed.** The mandate moved to the next block while the members dealt. The command waited for its finality, and then said that it was gone.

**Cause.** A job was judged by the first head that lacked its mandate.

**Fix.** After a reorg has shortened the log, a command judges nothing until the records are back, for six slots at most. Before it deals or sends a switch, it lands its own records again.

**Cost.** Six slots after a reorg whose records stay away.

**Test.** `TestAMoveOutlastsAReorgOfItsMandate`, in `pool/coordinator`.
