# Claims: one key stays out of two pools

[S54](../bugs/S54.md): two pools that import one key at once cannot see each other. Only the key's owner takes part in both imports, and only the chain is common to them.
So the whole key writes a claim there. `model/chainlog/claims.go` has the search, and [the log's decisions](chain-log.md) the gas.

| Question | Taken | Rejected |
|---|---|---|
| Who holds a claim? | The pool's lane, which is public anyway | The pool's id opens its log. And two closings of one old log have one id, but two lanes |
| Claim first, or mandate first? | The mandate, after a look at the head's claims. Both then become final together | With the claim first, a draft that the guardian refuses binds the key, and only a stop frees it, after which the pool can never take it |
| When is it released? | After the history is written, with a wait of its own | Inside `Stop`, the owner's validator would be idle for one more wait for finality |
| What if the node lacks the final state? | The claim is final once the first head that showed it is | Failing: geth keeps 128 blocks, so a short loss of finality would end each import |
| Which keys can be stopped with no import? | Those that the pool has claimed | Any key: a wrong keystore would be barred from the pool for good, and its owner told that nothing signs for it |
| What does `--risk-slashing` release? | For each key in its file, the one claim that the command first read | Any claim: two such commands would take the key from each other, and both deal |
| The notes beside keystores | Read and removed, never written | Deleting them all: a key that `943b0e31` has imported has no claim. Writing them too: that refuses imports from read-only folders, and adds only a guard against a later import by the earlier program |

`--risk-slashing` has since [ceased to release anything](no-override.md).

**Costs.** A first import waits for finality twice, in place of once. The loser of a race keeps an open mandate until `pool discard`.

**Limits.** A command believes its own execution node. The earlier release's program neither reads nor writes claims. Members do not read them, so an owner with a program of its own can still import a key twice.

**A wrong guess.** The first version listed an unused key's stop in `pool status`, with a field of its own. Such a key was never the pool's, and the status leaves it out.
