# S504: the start check missed a move that a takeover had dropped

**Status.** Fixed.

Case: takeover-hides-move

**Found by** an outside tester.

**How it showed.** Three restored former members fetched a log that lacked their move. 6 of 6 keys were slashed, where v0.2.0 had been safe.

**The cause.** The view looked only at logged generations and locks.

**The fix.** That of [S503](S503.md).

**The cost.** That of S503.

**Tests.** `TestBeforeTheMigrationViewsPassOnlyAKeyInRecentUse`.
