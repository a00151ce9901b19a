# M270: an erasure that was too long for its epoch erased nothing, in every epoch

**Status.** Fixed. **Found by** `bench/scale`, with real processes and epochs of 8 s.

**How it showed.** By the end of a replacement of 3,000 seats, members had erased about 250 old shares, and all were busy.

**Cause.** A member asked for the proofs of all its old shares, and checked them all before it erased any. Proofs end with their epoch. So work that did not fit was lost, and began again.

**Fix.** With over 128 old shares, a member asks once in a slot, about as many as a slot can check, in an order that all members share. It erases once its checks have taken a quarter of what was left of the epoch.

**Cost.** A second pool with thousands of slow keys can fill that window for the rest of an epoch. Each epoch begins with another part of the keys.

**Tests.** `TestAnErasureThatIsTooLongForItsEpochIsDoneInParts` (`internal/node/keymanager`). Only the benchmark fills the window.
