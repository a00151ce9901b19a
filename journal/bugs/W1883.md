# W1883: the migration promised a halt of a generated key that its log lacked

**Status.** Fixed. Case: takeover-drops-created-key-signs-twice, whose slashing is [S1880](S1880.md).

**Found by** an outside tester.

**How it showed.** A takeover had dropped a key's creation and move. `pool migrate` said that an accepted key is halted for good, and signs only its exit. It went on attesting.

**Cause.** An opening names a halt by its position in the log, so it dropped that halt without a word.

**Fix.** The doubt says that the migrated pool can neither halt, move nor exit such a key. To end its shares instead would protect nothing that S1880's fix does not, and the validator could still not exit.

**Cost.** None.

**Test.** `TestADoubtPromisesNoHaltOfAGeneratedKeyThatTheLogLacks`.
