# X656: `pool apply` reported success for a cancellation that came too late

**Status.** Fixed.

Case: late-cancellation-applies-as-success

**Found by.** An outside tester.

**How it showed.** A cancellation was signed in time, and applied after its mandate had been confirmed. The command exited 0, and the withdrawal address was in force.

**Cause.** The check was in `Pool.Cancel`, which `pool apply` does not run.

**Fix.** Both routes end in `command.complete`, which looks in the log for a confirmation of each cancelled mandate, also on a repeat. A file that can still cancel something is sent first, and one that cannot costs no gas.

**Cost.** A cancellation folds the log once or twice more.

**Test.** `TestADraftedCancellationThatComesTooLateFails`.
