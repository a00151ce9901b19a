# An outside test of the retirement

A model that wrote none of the code followed the manual on real processes, with the programs of v0.2.0, v0.3.0, v0.3.1 and 50d2c505, and then fixed its own finds. Four cores ran up to eleven fleets at once, with slots of two seconds and epochs of two slots. Each figure is of one run.
The scripts are in `cases/retirement` at `9c2a9575`. They take the old programs from `$SPLITKEY_OLD_BIN`, `$SPLITKEY_V030_BIN` and `$SPLITKEY_V031_BIN`. Only the control of `import-that-v030-has-passed` was run.

## Found

| Script | Before | After the fix |
|---|---|---|
| `late-stopped-is-ignored`: [S2181](../bugs/S2181.md) | the command succeeds, and 3 of 3 keys are slashed | it fails, and says to keep the next client off |
| `unchecked-import-is-never-asked-about`: [S2180](../bugs/S2180.md) | no question, and the stopped keys sign | it asks, and none signs |
| `stopped-key-is-still-the-pools`: [W2182](../bugs/W2182.md) | another client's votes are booked, and `exit --all` signs 3 exits | neither |
| `left-out-key-stops-unasked`: [M2183](../bugs/M2183.md) | a plain start stops 2 of 2 keys | a start in a copy of each holder's folder is refused. The script itself did not get so far: in two of three runs v0.3.1 had stopped those keys by itself |
| `accepted-voter-is-not-halted` | The command sees a key vote, and offers `--accept` to halt it. If the client pauses before the repeat, the key is not halted, and signs | **Only the words have changed.** They now name `--stopped`, and say this. Nothing remembers the sighting |
| `import-that-v030-has-passed`: [S1621](../bugs/S1621.md) | Three members on v0.3.0 overrule an upgraded one that saw the key live. Three on v0.3.1 do not | Unchanged. No rule here binds those three |

So [S1892](../bugs/S1892.md) was not closed, and what is left of it rests on the guardian's word. A wrong `--stopped none` slashes if the next client rests through one run's watch, even if an earlier run has seen it.

Smaller things, all unchanged:

- A worker that crashes after its program was replaced beside an unmigrated pool stays down for all of its pools. The keeper logs the refusal and tries again, and the worker was back within eight seconds of the old program's return.
- v0.3.1's `restart` shows the refusal only as "does not run: exit status 1".
- A backup of an unmigrated pool's operator restores and starts with no refusal. The status says so, and v0.3.1 starts in that folder again.
- v0.3.1's backup lacks the definition of a pool after `serve --stop`. Restored, that member signs for no migrated key until it serves the pool again; beside a dead member, 3 of 5 keys stopped. The status names the lost definition, after advising a migration that is long done.
- Right after a migration, each halted key "may still sign". A repeat confirms the halt.

## Held

| Script | What |
|---|---|
| `used-folders` | v0.3.1's PostgreSQL store with two folders, customers, a sale, a delegation, a draft, an open batch, an import, an Izar key and backups. Settings, delegations, report and log read the same. v0.3.1 is refused in both folders. The upgrade missed 0 of 28 attestations, and 0 of 64 in a run with no Izar key. Three members were restored, and signed beside a dead fourth |
| `migrated-by-the-last-release` | A repeated import, refreshes and `serve --stop`, then the upgrade: 0 of 155 attestations and 0 of 62 blocks missed |
| `refusal` | Both releases' `restart` refuse. v0.3.1 migrates with one upgraded member as `--gone`, which then signs |
| `images-after-a-move` | Three former members on images from before the migration: v0.2.0 and v0.3.0 beside an upgraded one, v0.3.1 alone and with no execution node, and this release alone. Nobody is slashed. Those of v0.3.0 and v0.3.1 were many epochs old, so their own rule of recent use may have held them |
| `killed-migration` | A node that sticks, and one that is cut off, pass no key. Kills of the command and of operators lose nothing |

## The older scripts

| Scripts | Result |
|---|---|
| tools: `accepted-new-key-stays`, `all-restored-after-migration`, `erased-share-in-temporary-vault`, `founders-gone-operator`, `founders-gone-pool-folder`, `halted-key-old-members`, `old-commands-after-step-2`, `restart-beside-old-members` | pass with `--accept-downtime`, and no wait for a ready status before the migration |
| clients: `consolidate-into-halted-key`. tools: `deposit-for-halted-key` | pass with `--gone` too. The second kills the two members, which the pool now reaches past its proxies |
| tools: `halted-key-restart-before-final`, `halted-key-vouch-after-leaving` | their set-up needs an unmigrated pool to sign. They pass without that wait, and with `--gone` |
| tools: `plan-seats-old-operators`, `policy-beside-old-members` | **retired:** they migrate beside operators on v0.2.0, which the command refuses. No adapted copy was run |
| ledger, slash and suspects: twelve that need no v0.2.0. `refresh-under-izar-loses-blocks` was not run | eleven pass unchanged. `dead-newcomers-strand-a-key` shows the marked [C541](../bugs/C541.md) |

The eleven scripts of slash and suspects that use v0.2.0 were run by the retirement's author, and not again. No other area was run.

## `make migration`

Its first run, on the same four cores, which four other fleets shared for its first half: four tests pass, and **one fails.** `TestScriptAPoolOfTheFirstReleaseMigratesAfterAllHaveUpgraded` landed 2,047 of 2,048 attestations over the `pool replace` after its migration. Later runs have [traced a miss of that kind](../decisions/many-handovers.md#a-lead-in-the-last-slot).
The logs' ends have one warning, which may be harmless: at the handover, the member that left refused an aggregate for lack of a share.

## Only read, or not tried

- A client that votes only in the watch's first epoch, and a node that lies about liveness or omits the validators, both pass the watch. Only `--stopped` then protects the key.
- No reorg of an opening was tried on real processes, and nothing checked `peers.tokens` beyond the upgrades above. No Izar key was registered, or signed.
