# S53: operators that served two pools let both import one key

**Status.** Fixed. [S54](S54.md) is what no operator can see.

**How it showed.** A second pool had imported a key, and our operators had its log. Our pool imported the key too, to other members, and they voted with it. A member that had a pending share from the other pool would also have given its receipt.

**Cause.** An operator compared an import only with its own certified shares. So it never signed for both pools itself, but it let a second committee come about.

**Fix.** A first import needs every member's receipt, so one refusal stops it before the log has it.

- A member refuses to store an import if it has a pending share of that key from another pool, or if another pool's log has an import of it that has not left.
- If both pools deal before either logs, the same look at the logs ends no doppelganger check, by the member's own count or by its fellows' word.
- Only an import with [its owner's proof](S52.md) counts, which the member verifies. So a pool without the key holds nothing up.

**Cost.** Both committees wait until one pool stops the key. Only the operators' logs say why. An operator whose copy of the other pool's log never gets that stop refuses the key until it stops serving that pool.

**Tests.** `TestAnOperatorRefusesAKeyThatAnotherOfItsPoolsHas`, `TestNoCheckEndsWhileAnotherPoolProvesAnImportOfTheKey`.

**Attacked.** By running: `pool discard` frees the members of a failed import, but not after a takeover ([W70](W70.md)). Until [M77](M77.md), most pools logged no proof that another's members could see.
By reading: a pool without the key cannot plant a pending share, since a dealing has a proof of knowledge. A former pool can show a log without its stop, and hold the key up at the operators that serve it.
That gives it nothing new, since its machine has had the whole key.
A test fails with either the pending share or the other log left out.
