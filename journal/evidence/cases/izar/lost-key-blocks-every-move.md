# A lost leanXMSS key makes every replacement of a member fail, though the validator needs only its BLS key
Kind: stuck change
Takes: a lost leanXMSS key, which the plan now survives by making its validator a source (W802), and then `pool replace`
Breaks: P57, P59, P62
Seen: 3 of 3 runs, and 2 of 2 with `--vaults`, counting earlier forms of the script; control 0 of 1, with an earlier form

Under Heze, an unregistered key loses all its tables. `pool replace dave` sends its switch, and the members never hand over: the newcomer "has yet to prove that it has its part of the leanXMSS key, and the table". Each repeat fails, `pool discard` changes nothing, and `pool refresh` fails too. Dave keeps his share and his seat. The validator attests meanwhile, also after two restarts in turn. In one run the plan had already made it a registered source. By reading, the handover goes through only once dave is switched off.

With `--vaults` the key is lost by two restored backups. The move then happens, but `pool replace` exits 1 on each repeat, with "The other members send what is missing", which they cannot.

Control: the tables stay, and the first command succeeds.

Cause: `Agent.CheckHandover` in internal/node/reseating waits for the newcomer's table even at a member that has none itself. `awaitIzarParts` in internal/pool/coordinator/izarmoves.go waits for a part of a key whose standing is `Lost`. Nothing asks that standing before the switch is sent.

Fix to try: hold up no handover at a member that cannot sign with the key, and have the command wait for no part of a lost key.
