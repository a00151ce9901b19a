# S1513: a member that loses its pool's definition needs no lease

**Status.** Open. Found by an outside tester. Case: lost-definition-lifts-the-lease.

**How it shows.** Three running holders of a move lose the definition of an unmigrated pool. Restored witnesses then migrate past that move. Both committees vote, and 6 of 6 validators are slashed.

**Cause.** `startcheck` then tells the engine an empty head, whose lease has no end.

**Fix.** Not tried yet. To try: keep the last lease's end in that head, and give a start with no definition an ended one. `Guard.keepsPass` reads that field too, so `model/chainlog/leases.go` must have the loss first.

**Test.** `TestALeaseStillEndsOnceThePoolsDefinitionIsLost`, which is marked.
