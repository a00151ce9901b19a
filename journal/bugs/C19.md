# C19: a pool that is older than genesis lost its chain spec when its witnesses changed

**Status.** Fixed. It was a lead at c99aaf23.

**How it showed.** Four witnesses had confirmed the time of genesis. Two were then replaced by operators whose records had none, and every command that needs the chain failed.

**Cause.** `Pool.ChainSpec` asked only the present witnesses' records.

**Fix.** If too few of those have confirmed a time, it takes that of the latest earlier witnesses of whom 2f + 1 have, unless a present witness has confirmed another.

**Cost.** None.

**Tests.** `TestAPoolKeepsItsChainSpecWhenItsWitnessesChange`, and a mutant.

**Attacked.** By reading only. One present witness that confirms another time can still make commands fail, while fewer than 2f + 1 of the present ones have confirmed any. It cannot have its time taken.
