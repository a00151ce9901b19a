# An import that was refused as live elsewhere signs later with no second import, and is slashed beside the old client
Kind: slashing
Takes: the owner leaves the old client running after the refusal. While that client is down for a few epochs, three members are restored from current backups
Breaks: P53, "stays stopped once reported live until it is imported again"; P146; B10. The manual does say to stop the old client, and promises nothing for a key that runs outside Splitkey
Seen: 2 of 2 runs, and 1 of 1 with `--away`; control 0 of 2

All four members find the doppelganger, and `pool status` says of each that "it refuses to sign". No status asks for a backup after that verdict. The three restored members run the check again, find two quiet epochs, and attest. The fourth still has the verdict, and is linked to them. When the old client returns, 4 of 4 validators are slashed for double votes at late blocks.

`--away` takes no restore. The three are only down during the check, and the status reports the keys live by the fourth's word. The outcome is the same.

Cause (read): a detection lies only in the vault of the member that made it. Members pass on only checks that have passed (`generationCount`, `doppelganger.Verdicts`), the log has no record of it, and `Contents.Fingerprint` leaves it out.

Fix to try: count a detection in the fingerprint. Have members tell each other of one, and let a check not pass while a peer reports it, or let the pool log it. Otherwise say in the status and in docs/safety.md that a refused key may still sign, and advise `pool stop`.
