# A repeated order succeeds although a reorg has dropped its mandate

Kind: wrong answer. It takes a pool whose delay is at most a minute, as on a test network.

**Promises.** P81 and P106: the repeat exits 0, and the order is neither in force nor waiting.

**How it shows.** `pool withdrawal-address ADDRESS` is ended with Ctrl-C once its mandate has a block, and is run again. The repeat finds that mandate at the head, and waits out the delay. A reorg drops it. The repeat exits 0, and lists only the old address. The other orders of `checker/matrix.py` rightly fail with "a reorg has dropped records", or the like.

**Cause** (read). `settle` takes `planned := c.State()` when it is called. `confirmSoon` has waited before that, so the state is the one after the reorg, and `errReorg` cannot come. `pool add`, `guardian`, `delay` and `upgrade` take the same path, through `orderDelayed`. `await` also calls `settle` after a wait.

**Repeats.** 2 of 2, one in `checker/matrix.py`. The control, with no reorg, passes.

The chain is the mock of `build-chain`: see [cancel-trusts-an-unfinal-cancellation](cancel-trusts-an-unfinal-cancellation.md).
