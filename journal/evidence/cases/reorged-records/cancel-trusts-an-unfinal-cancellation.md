# `pool cancel` succeeds while a mandate still waits

Kind: wrong answer, on the defence against a thief of the guardian.

**Promises.** P76 (a mandate can be cancelled), P81 (a repeat finishes what is left) and P83 (a command resends after a reorg).

**How it shows.** Two mandates wait for the delay. The owner runs `pool cancel FIRST`, and ends it with Ctrl-C once a block has it; the help says that a cancellation holds from then. It then runs `pool cancel --all`, or names both ids (`--ids`). A reorg drops both cancellations. The command sends its own again, waits for finality, and exits 0. FIRST still waits, and the hot key can confirm it after the delay. The text names only the second mandate, and has no WAITING line. Only `waiting` in the JSON shows it.

**Cause** (read). `Pool.Cancel` takes `wanted` from the head's `Waiting`, which lacks FIRST. `settle` then returns at once because of `LastImpliesEarlier`, but a cancellation is a notice, which is chained to nothing and implies no earlier record. `awaitEffect` waits for revocations to be final, and has no such wait for cancellations. `Revoke` has this case ("an earlier run's revocation may not be final yet"). `wallet.push` fills the first command's nonce with an empty transfer.

**Repeats.** 3 of 3, one with `--ids`. The control, with no reorg, passes.

The operators and the commands are the unchanged programs. `devnet chain` cannot reorg its ledger, so `build-chain` builds it with one more route, which calls the lab's own `Ledger.Reorg`. Run the script from the project's root, or set `$SPLITKEY_CHAIN_BIN`.
