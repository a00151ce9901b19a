# J5: Tests could fail by chance, or on a small machine

**Status.** Fixed, but for the tests that allow no miss in real time, which stay as they are.

**How it showed.** `TestMendingReplacesADeadOperatorBesideLiars` waited 60 s for a DKG that takes 63 s on two cores.
Under `-race`, tests of `cmd/splitkey` and one of `base/relay` failed. A fault in `TestACommitteeBehindHomeRoutersFromCreationToExit` was found by reading.

**Cause and fix.** In each case the test was wrong, and not the product. No assertion, fault, workload or seed has changed.

| Test | Cause | Fix |
|---|---|---|
| The mendings, and the replacement of a dead operator | The wait for the set-up's DKG had a limit of a minute. That DKG comes before the first slot, and no promise bounds it | `awaitKeys` ends only a set-up that hangs for ten minutes |
| The committee behind home routers | It ran `doctor` while the operator might not have placed its start | It first waits until that operator is ready |
| The shell of `cmd/splitkey` | One buffer took both outputs, and progress is printed by another goroutine | The buffer has a lock |
| `TestTheSearchForAnAbsentPeerIsSilentAndEndsWhenItComes` | A timer's goroutine wrote what the test then read | A channel hands it over |

`TestAFeeRecipientChangesTwiceAndNoDutyIsLost`, `TestARollingUpgradeMissesNoEligibleDuty` and the scenarios with `everyDutyLanded` allow no miss in real time.
A machine that freezes fails them. They were not seen to fail otherwise, and to excuse a miss would weaken them.

**Cost.** A large set-up that fails is reported after ten minutes, and not after one.

**Tests.** Those of the table. `make race` now runs the relay's and the shell's tests that raced.
