# P507: a vouch revived a halted key at members that had left its pool

**Status.** Fixed.

Case: halted-key-vouch-after-leaving

**Found by** an outside tester.

**How it showed.** After `serve --stop`, a restart and a true vouch, the key landed 5 of 5 attestations.

**The cause.** Halts were read only for served pools, and the share stayed in use.

**The fix.** That of [P506](P506.md). A pool that is not served also counts as unread: the vault, and not the log, says which generations are of an old log.

**The cost.** A vouch for such a pool's keys needs `splitkey serve` first.

**Tests.** `TestAnOpeningAtTheHeadEndsHaltedAndUnloggedSharesInTheVault`, and the control `unservedIsOpen`.
