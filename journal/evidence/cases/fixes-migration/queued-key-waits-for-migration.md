# A key that becomes active during the upgrade from v0.2.0 signs nothing until the migration
Kind: missed duties
Takes: plain use. The changelog's steps, and a key in the activation queue whose exact members have no active key together
Breaks: P152, B11; docs/pool.md#migrate-an-old-pool: "Healthy committees sign throughout"
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 does not have it (0 of 1): the fix of S503 causes it

Five operators upgrade one at a time, each within seconds. Nobody is away or restored. A key then becomes active whose committee differs from the other keys' by one member. It lands nothing in the 15 epochs watched, and resumes only after `pool migrate`, which waits for the last witness. In a large pool many committees have one key only.

The changelog and docs/pool.md warn only of "more than f members away". `pool status` advises bringing back members that are down, and `splitkey doctor`. The decision's note accepts the case in one sentence, but the known issues lack it.

Cause: `trustsViews` in internal/core/slashing/unmigrated.go passes a key that was never active only if `atWork` has the same list of members. Nobody plans for a pending key, so 2f + 1 plans never pass it either.

Fix to try: count a recent plan of any key of the pool on this disk, since that shows as well that the disk is no old image. The script deposits after the upgrade, in place of a long queue.
