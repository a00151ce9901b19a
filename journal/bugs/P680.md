# P680: a partial list of saved exits could not be finished

**Status.** Fixed.

Case: saved-exits-cannot-be-finished, exit-save-cannot-be-repeated

**Found by.** An outside tester.

**How it showed.** `pool exit --all --save FILE` saved one of two exits, and asked for a repeat. Each repeat failed, since the file existed.

**Cause.** A list was either whole or in the way.

**Fix.** A list that has only valid exits of the validators asked for gets the missing ones, by an atomic replacement, also through a draft. Any other file is still left alone.

**Cost.** None.

**Test.** `TestAnExitsDraftKeepsItsFlags`.
