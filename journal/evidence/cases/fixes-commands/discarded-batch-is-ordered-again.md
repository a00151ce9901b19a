# Validators that `pool discard` has given up are made, with new deposits, when their batch is repeated
Kind: lost data or money
Takes: a delegated batch fails in part for one member; the owner bars that member, and then discards the rest; a script repeats the batch
Breaks: P69; docs/automation.md: "A batch of which `pool discard` has given up a part fails with `conflict`"
Seen: 3 of 3 runs; control 0 of 1. v0.3.0 does not have it: the fix of W672 brought it

One of five validators is made. After `pool bar dave`, `pool discard` says "Gave up what was planned for 4 validators". The next `pool create --batch order-17` needs no guardian, makes those four, and exits 0 with four new deposits to send. An owner who has ordered them anew under another name funds the order twice. If the discard comes before the bar, the repeat makes none.

Cause: the bar has closed the open creations, so `Discard` only drops the stored plan, and logs nothing. `wholeBatch` rebuilds the batch from the log's mandates, where those keys are `isDropped`, and `CreateBatch` orders them again. `pool replace` and `pool revoke` close such creations too. Read.

Fix to try: have the discard leave a mark that `everOrdered` reads, in the log or at least in the store.
