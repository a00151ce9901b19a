# Keeping old pool programs out

## The problem

Three bugs came from v0.3.0's pool program working on a pool that a later one had written: [S1621](../bugs/S1621.md), [L1641](../bugs/L1641.md) and [L1511](../bugs/L1511.md). Each had a trick that showed the old program only what it could bear, and each trick left a remainder. v0.3.0 and v0.3.1 cannot be told apart: both greet with version 5, and both call themselves v0.3.0.

## The options

| Option | What a trial with v0.3.0's own program showed | Taken |
|---|---|---|
| Raise the store's version | It refuses, but says "It is only a cache: move it away", and then runs on a new one | Yes, for unmarked folders that share a store |
| A new text in `registry.json` | It refused all five commands tried, and blamed "an older build". An earlier copy of the folder has no mark | Yes |
| Pool requests 6, and no change for version 5 | Its `pool create` in an unmarked copy made no key | Yes |
| Raise the link's version | Restored images of v0.2.0 no longer get the dead end, and signed for 13 of 32 keys | No |
| Deal imports only to committees that have all upgraded | Not tried. f old members and f liars cannot sign, so it would only delay imports | No |

Only a pool whose log is on the chain is marked. One that has yet to migrate may need v0.3.1 again.

## What it costs

No duty. The gates shut out v0.3.1's pool program too, so an upgrade begins with the pool: an upgraded operator signs no exit for the old program. Operators of v0.3.1 accept version 6, since they allow one more than their own.
The old program's words for the marks are wrong, and cannot be changed. The changelog says so.
While over f of a committee's members are outdated, it gets no import, and no dead member of a delegated order is exchanged.

## What it deleted

The check of policies beside members on v0.2.0, the second call with the reader's key, the survey without a glance, the questions of version 4, the wait for a halted key's members, and the notes that hid tries from v0.3.0.

## Refusing the upgrade

An operator of this release signs nothing for a pool that has not migrated, and a pool with [X941](../bugs/X941.md), [M161](../bugs/M161.md) or [M162](../bugs/M162.md) never can. So the new program refuses to take over such an operator's folder. It can be asked in three ways: by its own `restart`, by v0.3.1's worker, which runs its `version`, and by a plain start.

| Question | Answer | Why not otherwise |
|---|---|---|
| By what does it judge? | The stored final logs of the pools that it serves, and of stopped pools that seat it; and the old entries that a migration has [left out](../bugs/M2183.md) | The vault would be exact, but `version` has no password. If a start judged more strictly than `version`, a healthy worker would end for one that refuses |
| When? | Only in a folder with a slashing store, and no file `upgraded`, which each start writes | At every start, a lost log or a new pool would stop all of an operator's duties after a reboot |
| Where is the acceptance? | `--accept-downtime` writes that file | v0.3.1's worker refuses an unknown setting, and passes no flag of `restart` on |
| Start, and only warn? | No | The folder would be converted, and the pool down, before anybody read the warning |

The price: a disk from before a migration needs the flag once, and a worker that crashes after the program was replaced does not come back until a person has chosen.

## The upgrade, on real processes

Five operators and 32 validators of v0.3.1, with all duties and slots of two seconds, on four busy cores. The operators upgraded one by one: by each release's `restart`, by a stop and a start, and by kills. All keys were refreshed while half had upgraded.

| Run | Attestations during the upgrade | Blocks | With the replacement and the stop after it |
|---|---|---|---|
| 1, beside three other fleets | 752 of 752 | 47 of 47 | 1,261 of 1,261, and 78 of 79 blocks |
| 2 | 448 of 448 | 28 of 28 | 862 of 862, and 54 of 54 blocks |
| A pool of v0.2.0 that v0.3.1 migrates first, with three refused upgrades | | | 1,485 of 1,485, and 93 of 93 blocks |

In run 1 both restarts were not proven, and in run 2 both were. The cause was not looked into; a slow start that counts as an absence is the guess.
