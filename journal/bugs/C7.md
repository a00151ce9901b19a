# C7: unread answers held an operator's places for 30 minutes

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A new hot key waited behind a thief's 16 unread answers, and one stranger's connection blinded all readers.

**Cause.** `serve` in `keymanager/connection.go` held a place of work while it wrote the answer, and the caller chooses how long that takes.

**Fix.** The place is freed when the writing begins (`keymanager/unread.go`). That place was also the bound on memory, so unread answers now have their own: 32 MiB for each kind of reader of a pool, and 128 MiB for its hot keys.
Past it, connections end: a replaced hot key's first, and then the oldest of the host that holds most.

**Cost.** A flood from many hosts can end an honest reader's connection in the middle of a large answer. It could already crowd that connection out, and a pass has its own bound.

**Tests.** `TestTheNewHotKeyDoesNotWaitBehindTheOldKeysRequests`, `TestOneConnectionBlindsNoOtherReader`, `TestUnreadAnswersTakeBoundedMemory`.

**Attacked.** By reading. Each answer is one write, and a place is freed on every path. One cost stays: the answer that has just begun is never the one to end.
So a stranger on one host can end honest readers' unread answers, if its own answer and theirs pass 32 MiB together. The other way round, one unread byte would end every large honest answer. Hot keys have a bound of their own.
