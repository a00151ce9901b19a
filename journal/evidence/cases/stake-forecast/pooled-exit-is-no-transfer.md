# An exit in the node's pool is no transfer

Found by a tester (a model), on 2dbee4a1, with real processes. The script shows it, and passes with `--control`.

**Shows.** A proxy holds this folder's exit in the node's pool. A top-up of 1,000 ETH is written with exit 0, and lands on an exited validator.

**Cause.** `Reader.Read` never asks `PooledExits`.
