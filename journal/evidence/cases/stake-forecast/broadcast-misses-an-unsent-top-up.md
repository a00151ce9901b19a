# Broadcast misses its own folder's unsent top-up

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** `pool exit` refuses, and `pool broadcast` sends with exit 0. The top-up then leaves 1,032 ETH on an exited validator.

**Cause.** Only the store knew top-ups, and `holdBack` opens none.
