# W653: a draft's early exits got each other's indices

**Status.** Fixed.

Case: exit-draft-swaps-indices

**Found by.** An outside tester.

**How it showed.** After `pool exit C B A --draft FILE`, `pool apply FILE --first-index 5000` gave A the first index, so two exits were void.

**Cause.** Early exits and others had separate paths, and only the first kept the order of the keys.

**Fix.** All exits take one path, in the order of the keys. A draft of `--all` takes no `--first-index`, as `pool exit --all` takes none.

**Cost.** None. A draft of v0.3.0 keeps the order that it has.

**Test.** `TestExitsAreDraftedInTheOrderOfTheirKeys`, `TestAnExitsDraftKeepsItsFlags`.
