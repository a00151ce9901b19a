# L629: a repeated `pool hot-key --replace` paid twice behind a node that does not count waiting transactions

**Status.** Fixed.

**Found by.** The test of every command against every fault.

**How it showed.** The first run's key landed, and the repeat replaced that too. A repeated `pool apply` called its own mandate stale.

**Cause.** A record that had lost its nonce was sent again whenever the fold would take it, and given up otherwise.

**Fix.** It is dropped if another record has carried its mandate out. A hot key's notice is planned again once the key that it was to replace is gone.

**Cost.** None.

**Test.** `TestEveryCommandMeetsEveryTrouble`, in `poolcli`.
