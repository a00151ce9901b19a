# M3515: after a restart during a dealing, every vouch was refused for the new keys

**Status.** Fixed.

**Found by** a tester (a model). Case: vouch-refuses-a-store-that-was-never-lost.

**How it showed.** Members restarted while dealt keys awaited finality. Later no vouch freed those keys, although no store was ever lost.

**Cause.** The store noted a share as new only once it was certified, and a share that is pending at a start counts as old.

**Fix.** It notes a pending share as it comes, unless the vault has that generation of the key or a later one.

**Cost.** One entry in the store for each dealing that is given up.

**Tests.** `TestAShareThatWasPendingAtARestartTakesAVouch`.
