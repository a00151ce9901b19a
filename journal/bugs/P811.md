# P811: a second `izar create --planned` orphaned a finished key

**Status.** Fixed. Found by an outside tester. Case: second-create-orphans-a-made-key.

**How it showed.** After the pool had gained a validator, it began a third key for two targets.

**Cause.** The plan knew only of the keys in the folder, and its choice depended on the list's end.

**Fix.** It keeps each validator of which two members have a ceremony or a key.

**Cost.** One more question for each validator.

**Test.** `TestAPlanKeepsTheKeysThatMembersHaveBegun` and `TestIzarKeysWithNoTableDoNotCross`.
