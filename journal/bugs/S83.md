# S83: in a pool that logs no proofs, a resharing or a stop could start under a history that only the log had

**Status.** Fixed. It is what the fixes of [S81](S81.md) and [S82](S82.md) had left.

**Found by** [a reviewer of a key's life](../evidence/key-life-fourth-review.md).

**How it showed.** As in S81 and S82, with one operator on an earlier build, so that the second import had no proof.
It took a history that was still ahead of the chain at the resharing or the stop, and no certificate of it at the members or in the store.

**Cause.** Without a proof, the log cannot tell that watermark from one that a thief of the hot key has logged ([M56](M56.md)). So no move was held to it.

**Fix.** `orders_keep_it` of `imports.pml`. Each watermark that `pool import` would cover now counts, logged or dropped.

- The gate orders no first resharing, stop or standing rule under it.
- `pool stop` neither carries out nor exports such a stop, also if it was ordered before.
- The refusal writes the keys to a file, and `--overrule-history FILE` lifts it for those. It lifts nothing for a watermark that has a proof, or whose certificate is in reach.

The members are as they were: if they refused too, a thief could keep a key from its owner. By reading, a resharing that was ordered before the watermark was logged adds no risk.
Only members that have ended their check hand over, and those could sign under the history with their old shares. A takeover ends each such order.

**Cost.** In a pool that logs no proofs, a thief of the hot key can hold up those commands until a person overrules the log. One such key refuses a whole order, such as that of `pool replace`. A person who overrules a true history can get the key slashed.
No format changes. A command of an earlier build does not refuse.

**Tests.** `TestAStopExportsNothingUnderAHistoryThatHasNoProof` showed it. `coordinator/unprovedhistory_test.go` has the resharing, the rule, a stop that was carried out, and the ways on.

**Attacked**, with real processes (`f6af1371`, `6ed68d93`), with and without a takeover. A stop and a refresh were refused, and so was a stop beside an open refresh. A file of overruled keys lifted the refusal for its own key only. A further import covered the history.
A refresh that was signed before the second import went into force by `pool apply`, but the members refused to deal. The standing rule and a thief's watermark were only read.
