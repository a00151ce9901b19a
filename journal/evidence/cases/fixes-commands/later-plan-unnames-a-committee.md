# `pool create --batch` exchanges a member that `--committee` has named, once another batch has been planned
Kind: broken promise
Takes: a delegated batch fails while a named member is down, the next batch is planned, and the first is repeated with the guardian
Breaks: docs/pool.md#choose-the-committees: "One from `--committee` is exchanged only if it is retired or barred"
Seen: 2 of 2 runs; control 0 of 1. v0.3.0 does not have it: the fix of P907 brought it

Batch a names Alice, Bob, Carol and Dave, who is down. After batch b, `pool create --batch a --guardian` seats Erin in Dave's place, and writes the deposit. With no batch b it waits for Dave.

Cause: `orderPlan` asks `IsPlanNamed` of the stored plan, which is another batch's by then, or gone. A delegated key's open creations do not hold up a second plan, and that replaces the first. A folder with no plan has the same gap. Read.

Fix to try: exchange a merely silent member only if the stored plan has that key, and says that nobody named it.
