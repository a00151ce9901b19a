# W103: a `pool create` that was killed late left deposits that no output named

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** After a kill at any of its last five steps on the disk, the same command said only that no validator was left to make. The deposits were sound, but nobody was told of them.

**Cause.** A command names a file that the store does not know. But the store notes a file before its command prints the name.

**Fix.** No note can be made in one step with the printing. So `pool create`, `pool resume` and `pool setup` always name the latest file of an earlier command, and say to look at the chain before it is sent.
The same kills, at every step, then left no file unnamed.

**Cost.** One more line on standard error. Only the latest file is named: `deposits/` has all.

**Tests.** `TestAPoolIsToldWhatItsCommandsLeave` (`cmd/splitkey`).

**Attacked** at `222388e6`, on real processes. `pool create` was killed at each of its 37 steps on the disk, and run again. Each file was named, and passed `verify`. `pool setup` was only read.
