The pool's disk goes back to a snapshot from during `pool create`, while the validators wait in the queue. `pool resume` and `pool create` follow.
