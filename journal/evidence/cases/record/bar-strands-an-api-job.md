# After `pool bar`, a failed API job can never finish, and `pool create` hands out its deposits
Kind: broken promise
Takes: a job fails for one member's dead execution node, and the owner bars that member
Breaks: P111: the same request resumes a failed job; `pool bar --help`: moves not dealt yet "get another member in its place"
Seen: 2 of 2 runs; control 0 of 1

A job orders five validators, and four fail for Dave. After `pool bar dave`, every repeat fails with `ordered_elsewhere`, which says that the folder never ordered them or has lost its store. Neither is true. `pool plan` is refused until the owner runs `pool create`, which gives the owner four of the customer's deposits as its own new ones. The client gets none, not even for the fifth key, and the delegation stays charged. In the control the owner runs `pool replace dave`, and the repeat finishes.

It also happened with no `pool bar`, in seed 34 of `driver/wide.py`. A member cheated in a job's DKG, and the owner's next `pool import` ordered that job's key again (`withBars`).

Cause: as in `bar-adopts-a-thiefs-committee`. The guardian's new mandate clears `CreatedBy`, so `mayFund` no longer counts those keys as the request's, and `planRequest` returns `ErrOrderedElsewhere`. Read.

Fix to try: the same. Once the open creations are withdrawn, the job orders them again.
