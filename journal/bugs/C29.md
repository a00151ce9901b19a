# C29: signing limits stayed in the vault without bound

**Status.** Fixed. It was as at c99aaf23, and was what the fix of [C15](C15.md) had left.

**Found by** the developer of C15.

**How it showed.** A pool's own three members certified a new generation of one key in each epoch, and listed an operator as the fourth. After 20 epochs its vault had 20 limits.

**Cause.** A limit was kept for good, for each generation that lists the operator, with or without a share. A handover of a key that it has never held stored one too.
Each takes some 150 bytes, and a move in the pool's log.

**Fix.** Rule 13 of `node/keymanager`, and `CLOSING` in [the model](../../model/pool/README.md#handoverpml).

- A generation is *closed* once the vault has the limit of one that is 12 later. The member hands it over to nobody, and a share that comes of it is superseded. That is stricter than any limit, so the limit is dropped, unless the vault has a certificate of that generation.
  It goes by the limits alone, and a key's last one is never dropped. So it outlasts a takeover, and the freeing of the validator. No format changes.
- A certificate stores a limit only for a key that the vault knows, so only a handover stores one for another. A member refuses that for a further key once it has bare limits, with no certificate, of three times its capacity of that pool's keys.

Shares that are never erased grew in the same way: see [C47](C47.md).

**Cost.** A member that has closed a generation cannot hand it over again, even to the same members. If a takeover drops 12 generations of one key, only `pool apply --dropped` lets it move on.
Freed validators leave bare limits too. After three times its capacity of those, a member hands over only keys that it has held, until its capacity is raised.

**Limits.** Up to 12 limits stay for good for each key that has left, or was freed. By reading, a validator's list of former members, and their records, still grow with the operators that its pool admits, for which [its log has only so much room](C34.md).

**Tests.** `TestRefreshesOfOneKeyDoNotSwellTheVaultWithoutBound`, which showed it, and `closed_test.go` in `node/keymanager` and in `keys/sharedb`.

**Attacked**, with real processes, and nothing was found. Three keys went through 14 refreshes, a member came back from a disk from before them, and a takeover dropped them all. `pool apply --dropped` and further refreshes worked. The keys attested at each check, and nothing was slashable.
Only read: the bound on bare limits, and a late share of a closed generation.
