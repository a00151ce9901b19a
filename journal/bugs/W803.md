# W803: `izar create` made keys that end before the fork

**Status.** Fixed. Found by an outside tester. Case: create-makes-keys-that-end-before-the-fork.

**How it showed.** Two runs left a pool with no validator that could ever cross.

**Cause.** Nothing held the terms against the fork's date.

**Fix.** No member is ordered to begin until [the key's standing](../decisions/key-standing.md) at the fork has been asked.

**Cost.** A ceremony begins only while the pool's beacon node answers.

**Test.** `TestIzarKeysThatWouldEndBeforeTheForkAreNotMade`.
