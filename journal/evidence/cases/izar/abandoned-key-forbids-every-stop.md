# After Izar, the lost key of an exited source keeps `--can-stop` at no
Kind: wrong answer, on the cautious side
Takes: a lost leanXMSS key, and the new plan that the guide asks for
Breaks: P140: it should say no only while a validator needs us, or it cannot tell
Seen: 2 of 2 runs; control 0 of 1

A key loses its tables. The plan makes its validator a source, and the pool crosses. `pool status` says "All is well". Some 25 epochs after the fork, each member still tells its peers that it is not sound, so `--can-stop` says "Ask again ... within two epochs". A member warns of `izar_key_lacking`, and says that the others will send what is missing. By reading, that lasts until the seats are freed, 2,048 epochs after the fork, and holds for all committees of these operators.

Control: no key is lost, and no peer is called unsound.

Cause: `awaitsLeaves` in internal/node/monitor/canstop_peers.go counts each trouble of `reseating.Agent.Troubles`, which lists every held key, whether or not its validator is active under it.

Fix to try: leave out the keys of validators that have exited.
