# S420: a vouch revived a key that the migration had halted

**Status.** Fixed.

**How it shows.** A threshold of a halted key's members restart while their execution nodes are down. Their other keys wait for the start check, so each person vouches, rightly, for an intact disk. The halted key then attests again, beside whoever else holds it.

**The cause.** [S181](S181.md)'s halts reached the signer only inside a view of the start, and these members had none. An ended generation has a signing limit in a current vault, but a halted one has nothing there.

**The fix.** The halts come from the member's own copy of the log, before any node is asked. The signer keeps them through a stall or any other start of that process.

**Tests.** `TestNoRestartRestoreOrVouchRevivesAHaltedKey`, and the mutant `halt-waits-for-a-view`.
