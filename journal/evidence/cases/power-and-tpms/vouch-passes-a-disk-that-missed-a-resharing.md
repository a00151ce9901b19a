# `splitkey vouch` passes a disk that has missed a resharing, once any peer has handed it the certificate
Kind: slashing
Takes: three members restored from images that lack a refresh; a fourth that runs as they start; nodes whose source has fallen; a (false) vouch at each. No liar
Breaks: P13. The vouch "is refused if the slashing protection store was lost, or the disk has missed a resharing or a stop" (docs/troubleshooting.md)
Seen: 2 of 2 runs; control 0 of 2

Each vouch exits 0, and the chain slashes 3 of 4 validators for a surround vote. Each of the three operators knew better: it warned of `lacking_shares`, and had logged "as after a restore from an old backup".
In the control nobody hands them the certificate. All three vouches are then refused with "THE DISK IS PROBABLY OLD", and nobody is slashed.
With one restored member beside three healthy ones, the certificate came 50 ms after the start, and 8 of 8 vouches passed. So no person is quick enough to meet this guard while any peer is up.

Unlike `vouch-ignores-a-peers-later-vote`, the fourth member is dead by the time of the vouch, and the documented guard should have fired.

Cause (read): `monitor.CheckVouch` refuses only while `InDoubt > 0`, which counts generations that are still in service. The catch-up takes the certificate, ends that generation, and forgets that the disk had missed it. `Lacking` is never asked. The vouch then frees the member's other validators.

Fix to try: when a member learns of a resharing in which it has lost a share that it had proved, mark the store's history as incomplete, on the disk. Then `AcceptsVouch` refuses both kinds of vouch until each validator has voted again. For a stop, or a move away, that it had missed, at least keep the doubt.
