# An import that was refused after its check's first two epochs still signs later, and is slashed
Kind: slashing; the fix S961 is incomplete
Takes: the faults of S961, and one more: no member can finish the check in its first two epochs. The old client is off in those, and its owner then starts it again, since the pool does not attest
Breaks: B7; P53; docs/safety.md#beacon-nodes: "an imported key that was reported live stays stopped"
Seen: 2 of 2 runs at bf0c306b, and 1 of 1 with `--restore`; control 0 of 1

The members are down as the check begins. Dave returns and sees the old client, and `pool status` says "THE KEY IS LIVE ELSEWHERE, so it refuses to sign". Dave goes down, and the other three return while the old client is down for some epochs. They attest with no second import. When the old client returns, 4 of 4 validators are slashed for a double vote.
With `--restore` only the members' node is down at first, and all four refuse the keys. All four are then restored from backups that are older than the check, with the same slashings.
In the control the old client also runs in the first two epochs, and the pool never attests.
The finding's advice does say that such keys "may yet sign here". The README's known issues do not have this case.

Cause, by reading: `openingOf` (internal/node/doppelganger/opening.go) reads two epochs, since "with every member watching, the check would have passed" after them. If nobody watched, the check is still open later, and a member can refuse the key then. That sighting lies only in its vault.

Fix to try: have a member read every epoch that it has missed since the check began. If one from `OwnFrom` on has a vote, it does not pass the key by itself. That vote may be the committee's own, but then f + 1 members can give their verdict, as they can for a sighting from `OwnFrom` on. Otherwise reopen S961 for this case.
