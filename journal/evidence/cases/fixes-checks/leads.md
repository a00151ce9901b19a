# Leads: the fixes of imports, kept passes, confirmed readings and backups

An outside tester ran these. The scripts need root and `unshare`. Those that use `client.py` need Go, and the project's root as the working folder. `$SPLITKEY_OLD_BIN` names the programs of v0.3.0, and `$REAL_NODES` a folder with `geth`. A proxy stages the loss of finality.

## Held, once each

| Run | Commit | Result |
|---|---|---|
| `geth-drive.py` | ff961bd8 | On `geth --dev`, a member with a direct link read the log with no warning. Members whose calls ran at an old block (all, the first of each pair, or half) warned, and recovered. geth confirmed a reading of 1,000 claims |
| `kept-pass-drive.py` | ff961bd8 | Three members upgraded from v0.3.0 during an overdue move. Beside a dead fourth, all keys attested after a restart, a crash and a pause of all three. After the handover they got their old vaults and logs back under the same keepers, with a stuck node, and cast no vote |
| `pending-backup-drive.py` | ff961bd8 | A newcomer slept through its handover and the next resharing. Its four backups succeeded, and left one file |
| `stalled-import-drive.py --restart --all` | 56a7a0c8 | All four restarted during the stall, and still refused the live key |
| `lagging-member-drive.py`, also with `--cut` | 56a7a0c8 | A member whose nodes were stuck or down through a healthy import's check later signed beside a dead member |
| `chain/late-second-import-forgives-a-vote.py`, also with `--old-source` | 56a7a0c8 | The pool signed nothing, and nobody was slashed |

## Only read

- The vault's spares, and the question to an unlinked member. No run cut a vault, or restored such a member.
- `askWhetherLost` takes a member's word only if it has no certificate of the key. An unlinked member that is restored to after an earlier move away from it has one, and may hold up a second import's check. That was not run. A second doubt was that a failed call or a refusal counts as a denial. It does not: `TestOnlyAnUnlinkedMemberThatSaysItLacksTheKeyDeniesASighting`.
- A member that passes by f + 1 verdicts does not raise `LeastSource`. If those verdicts are from v0.3.0, nobody has raised it after a late check. Since shown and fixed: [S1720](../../../bugs/S1720.md).
- Peers keep the token from before a move. So a reboot within 90 seconds of a new link should count as that move again, however long ago it was, if no other new keeper came between. Since shown and marked: [M1722](../../../bugs/M1722.md).
- `Contents.Outdates` ignores a sighting. An operator on an old disk should replace the only backup that has one. Since shown and fixed: [L1721](../../../bugs/L1721.md).
- `logkeeper` sets a block's time to zero while it knows no genesis. The confirmation then fails, and should blame a healthy node for an old state. So should a node's rate limit on the second call. A second reading found no bug here. The confirmation takes the block's `ownTime`, which stays, and `TestRecordsFromBeforeGenesisCountWithNoGenesisTime` reads a lane in that state. After a rate limit the error quotes the node, and says only that the unconfirmed answer may be old.

## Not tried

Copies of an operator that run beside a hung worker, committees of 7 in an import, liars, a TPM, Prysm, geth with a final block whose state is gone, and the scripts' other flags.
