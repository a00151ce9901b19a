# One member that is caught cheating strands an API job, and the guardian's `pool resume` pays gas and says that nothing is left
Kind: broken promise, wrong answer
Takes: one Byzantine member of four, which deals a bad share in the DKG of `POST /v1/validators`. Four honest operators have room
Breaks: P111 (the same request resumes a failed job where it stopped) and P81
Seen: 2 of 2 runs; control 0 of 1. Also in the driver's seeds 31, 32 and 34

The job fails, and says to "run the command again with the guardian, once another operator fits". A job cannot be given the guardian. Every repeat fails with "dave is barred; an earlier order is in the way", although nobody lies any more.
`pool resume --guardian` then pays for a transaction, exits 0, and says "No validator is left to make or to reshare", while four are still ordered and unmade. The job fails as before, and the validators that it has made get no deposits through the API.
`pool discard` with the guardian, which the repeats do name, lets the next repeat finish. It also gives up every other open order.

Cause: the cheat is barred in the pool's store, and nothing withdraws its order from the log. A delegated key can order a validator id only once. That root is the known issue P911's, but that names only a member that dies, and its first remedy, bringing the member back, does not help. Why `pool resume` passes over these validators was not read.

Control: the same faulty program tells no lie, and the first request is done. Only the faulty member's program is changed (`driver/build-liar`).
