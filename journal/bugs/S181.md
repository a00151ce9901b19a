# S181: former members sign on for a key that the guardian accepts at the migration

**Status.** Open.

**How it shows.** The old log lacks a certified move, as after a takeover, and a threshold of the former members are back from older disks. The one that remembers raises a doubt, and the guardian accepts the key.
The lane then names the former members, so the chain clears them, and they sign past their handover. Successors that still run can sign otherwise.

**Why it is open.** The command refuses already, and `--accept` is the only way past it for the pool's other keys. The opening does not name the accepted keys, so no member can hold back.
Naming them changes its format, and would let one lying member stop a key.

**Test.** `TestAnAcceptedKeysFormerMembersSignNothingAfterTheirHandover`, marked. It shows the former members' votes. It runs no successors, so it shows no slashable pair.
