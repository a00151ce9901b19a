# S3514: a vouch passed a disk that had missed a resharing, once a peer had told it so

**Status.** Fixed.

**Found by** a tester (a model). Case: vouch-passes-a-disk-that-missed-a-resharing.

**How it showed.** Three members came back from images that lacked a refresh, and a fourth handed them its certificate. Each then took a vouch, and 3 of 4 validators were slashed on a chain whose source had fallen.

**Cause.** The vouch was refused only while a generation was in doubt. The certificate ends that doubt.

**Fix.** It is also refused while the vault has a key that was reshared without us, moved or stopped, over an epoch after the store's last vote. Both are on the disk, so a restart forgets nothing, and the first vote ends it. This only takes a right away, so no model changed.

**Cost.** A member that was merely off during such a change, and has not voted since, takes no vouch.

**What remains.** `pool vouch` has no such check.

**Tests.** `TestAVouchIsRefusedForADiskThatAPeerHasToldOfAResharing`.
