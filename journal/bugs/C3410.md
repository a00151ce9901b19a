# C3410: a history whose import a reorg had dropped silenced a key, and both statuses said that it signed

**Status.** Fixed. Case: dropped-import-silences-a-key.

**Found by** an outside tester (a model).

**How it showed.** A key was imported again with a first epoch 500 ahead, and the command was ended. A reorg dropped the switch. The members signed nothing, and `pool status` called the key safe.

**Cause.** Members store a history as soon as a block has it. Both statuses went only by the log and the certificates.

**Fix.** A member tells its pool until when such a history holds it, and has the concern `held_by_history`. The pool takes the epoch that over f members name, so one liar holds no status.

**Not chosen.** To lower the history once finality has left its block. The owner has signed that the key has voted so far, and a reorg says nothing against that. So the key still waits, as it would had the import landed.

**Cost.** One optional field in a member's answer.

**Test.** `TestBothStatusesNameAHistoryWhoseImportAReorgHasDropped`.
