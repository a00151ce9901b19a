# W609: a command asked for too little ether, or gave an empty payer no quote

**Status.** Fixed.

Case: asked-ether-is-not-enough, empty-payer-gets-no-quote

**Found by.** An outside tester.

**How it showed.** With just what it had asked for, `pool create` asked for more. On a private chain it failed with geth's raw error, and `--transactions` wrote no file.

**Cause.** The amount was rounded to the nearest gwei, had no margin, and came from random stand-ins whose zero bytes changed the gas. The estimate needed ether at the zero address.

**Fix.** The amount has a quarter more and is rounded up, and stand-ins have no zero byte. The estimate overrides the balance.

**Cost.** None.

**Test.** `TestTheEtherThatAnEmptyPayerIsAskedForIsEnough`, in `pool/coordinator`.
