# A running member with no share keeps an imported key from signing

**Promise broken.** B11, B15 and P36. Three of four members have shares, and all four run with healthy nodes. The journal's S961 gives this cost only for a silent member.

**How it shows.** Three members back up just after an import, and the key attests. The first one's status then asks for no further backup. The fourth member's backup is from before the import. All four are rebuilt from their backups.
The key did not attest in the 35 or so epochs that the script waits. `pool resume` finds nothing to do, and `pool refresh`, which the status advises, is refused. The status first blames the beacon nodes, and the log says to bring back a silent member. An exit is still signed. A second import, which takes the keystore, was not tried.

**Cause.** Since 24d20c06, `checkLater` needs a denial from every other member once the chain shows a later vote, here the committee's own. A member that does not know the key gave none: `compareGenerations` (`internal/node/sharesync/peers.go`) did not answer. b5f4b6a2 mends that.

**What is left.** A member whose backup shares no key with the others takes no link from them, and shows "0 of 0 linked". So it still cannot answer. One new key with the same members ends the wait, and that takes no keystore.

| Commit | Variant | Result |
|---|---|---|
| 5ff7e99a, before the rule | plain | passes, 1 run |
| 13daf954 | plain | shows, 2 of 2 |
| b5f4b6a2 | plain | shows, 2 of 2 |
| b5f4b6a2 | `--other-key`, `--dave-stays`, `--cure` | each passes, 1 run |

**Control.** With the fourth backup taken after the import, the key attests within two epochs of the last restore. One run.
