# W1246: a repeated `pool create --json` named only the last of its files

**Status.** Fixed.

Case: repeat-names-one-of-two-files

**Found by.** A tester.

**How it showed.** One run finished two plans, and its answer was lost. The repeat named one file.

**Cause.** Nothing said which files one command had written.

**Fix.** Each further file of a command has the number of its first beside it, in `first.txt`. The repeat names them all.

**Cost.** That small file.

**Test.** `TestARepeatedCreationNamesEachFileOfTheLast`.
