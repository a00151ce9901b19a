# P728: some refused command lines exited 1, and not 64

**Status.** Fixed. Found by an outside tester. Case: refused-flags-exit-one.

**How it showed.** `pool plan --size 5`, `--amount 33`, a long graffiti and `pool serve --listen nonsense` failed with `failed`, which a script would retry.

**Cause.** Those values were checked only inside the command.

**Fix.** Sizes, graffiti and addresses are checked as their flags are read. Each other error of the command line's own code that only a flag causes has the code `usage`.

**Cost.** None.

**Test.** `TestACommandLineThatCanNeverBeRightExitsWithUsage`.
