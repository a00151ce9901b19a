# M161: A pool that has lost over f witnesses for good cannot migrate once its operators have upgraded

**Status.** Fixed.

**What happens.** An opening needs the signed ends of 2f + 1 witnesses. The earlier release replaces lost witnesses by a takeover, which needs operators that still run it. Without those the pool can move no key.
Its validators sign on and can exit, and only fellows or a vouch clear a restart. Where the witnesses are also a key's members, that key is lost anyway.

**Fix.** `pool migrate --gone` replaces them first, by a takeover that drops no entry: a *rescue*. The old log's format has that already, so v0.3.0 folds the result.
A rescue has no delay. So an operator endorses one only if it has itself missed the witnesses, reads an unopened lane, and has its keys in recent use. Without the last, a replaced guardian could use restored operators: the control `rescuesIdle` of [the model](../../model/chainlog/standings.go).
A move that only the lost witnesses knew raises a doubt through its members, as after any takeover.

An opening by the guardian alone was not built. v0.3.0 would void it, and a replaced guardian could end the log at an entry at which it was in force.

**Cost.** One new step. A rescue has no draft, so the guardian's keys must be at hand. Later imports need `--risk-slashing` while the lost witnesses are silent, as after any takeover.

**Tests.** `TestAPoolMigratesWithoutHalfOfItsWitnesses`, which now runs whole operators, `TestAPoolMigratesWithoutAnyOfItsWitnesses`, `TestNoOperatorEndorsesARescueThatCouldHideAnything`, and the mutant `rescue-from-an-old-disk`.
