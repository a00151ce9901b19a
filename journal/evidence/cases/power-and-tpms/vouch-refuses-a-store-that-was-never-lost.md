# After a restart during a creation, every vouch is refused for the new keys, although no store was ever lost
Kind: missed duties, and a wrong answer
Takes: `splitkey restart` (or any start) of the members while dealt keys await finality; later no justification, and a reboot of the members before those validators' first vote. No liar, no lost disk
Breaks: Q16 and P13. A vouch is refused only "for a validator whose share is older than its slashing store" (`vouch --help`), and frees a committee that is `locked_out`
Seen: 2 of 2 runs; control 0 of 2

All four vouches exit 1: "The slashing store was created or set aside after their shares came ... vouch at the members whose stores were never lost". That is false, and there is no such other member. `pool status` then advises `pool vouch`, which exits 0 and frees nothing. The 4 new validators stay out until finality, while the 4 older ones attest. Without the restart all 8 attest.

Cause (read): `noteNewShares` (driver/shares.go) notes a share only once it is certified, and only if it was not in the vault at the start. `sharesIn` rightly counts pending shares as known. So a share that is pending across a start is never noted. On mainnet that window is the wait for finality. By the code, the same holds for a newcomer of a move and for an import.

Fix to try: call `NoteNewShare` when the pending share is saved.
