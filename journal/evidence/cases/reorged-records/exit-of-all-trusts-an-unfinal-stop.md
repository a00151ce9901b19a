# `pool exit --all` succeeds while the pool keeps an active validator

Kind: wrong answer. The owner then lets the operators shut down beside an active validator.

**Promises.** P65, and the help: `--all` "fails too if a stop is unfinished".

**How it shows.** The owner begins `pool stop` for an imported key, ends it with Ctrl-C once its switch has a block, and runs `pool exit --all` with a delegated key. While that waits for finality, a reorg drops the stop and the exit's record. The command sends its own record again, exits the other validator, and exits 0 with no warning. The imported key was never stopped: it is still the pool's, is active, and has no exit.

**Cause** (read). `ExitableKeys` leaves out each key that the *head* shows as stopped. `exitAll` looks for the keys that it has left out only afterwards, in `CheckNoOthersSign`, which goes by the later head and so finds no stop. Nothing compares the list with the log at the end, and a delegated key's record is not chained to the stop's mandate. It is a sibling of `applied-exit-of-all-leaves-validators`, by another way.

**Repeats.** 2 of 2. The control, with no reorg, passes.

The chain is the mock of `build-chain`: see [cancel-trusts-an-unfinal-cancellation](cancel-trusts-an-unfinal-cancellation.md).
