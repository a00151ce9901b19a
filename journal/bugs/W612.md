# W612: `pool replace` in a stall paid for needless mandates, and blamed healthy operators

**Status.** Fixed.

Case: replace-reports-a-stall-that-is-over

**Found by.** An outside tester.

**How it showed.** It ordered a move to each of three spares, waited the stall out, and then failed.

**Cause.** Members refuse to deal without finality, and the command took that for each newcomer's fault.

**Fix.** No command deals until its own node shows a chain that finalises, by the same rule as the members.

**Cost.** None: the members refused anyway.

**Test.** `TestAMoveThatBeginsInAStallDealsAfterIt`, in `pool/coordinator`.
