# M80: a thief of the hot key can fill the log of a member that serves several pools

**Status.** Open. The fix of [C34](C34.md) has brought it, and it is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** The witnesses served one pool, and so had no room. The hot key logged a watermark for each reshared validator in each epoch, until a member with two pools was full. That member's hearing then never ended.
Such a member signs on. After a start only 2f + 1 fellows can clear it, and it takes no change of the pool. That lasts until it raises `pool_log_mib`: a new hot key or a takeover gives no room back. Nothing is slashable.
By arithmetic it takes some 24 epochs if 40,000 validators have been reshared, and the member's status warns after 18.

**Cause.** Nothing bounds the watermarks of a hot key, and a witness does not know the members' rooms.

**Tried.** Witnesses that serve several pools now stop voting at seven eighths ([S72](S72.md)). That ends it where over f of them do, with a room no larger than the member's.
The rest was weighed, and not built. To stop every witness there would halt a large honest pool that shares no operator, perhaps in the middle of a handover. So would a bound on later watermarks alone, since `pool resume` needs those.
We have not undone C34's fix. Without it the same thief, or any other pool, fills the disk and the memory, which stops all of the operator's pools.

**Lead.** Give each hot key an allowance of later watermarks, which a new hot key renews. It must be less than the last quarter of the room, and more than a mender needs. That changes the rules of the log, so it begins in `model/pool`.

**Tests.** Marked as expected to fail: `TestAThiefOfTheHotKeyKeepsNoMemberFromItsClearing` (`internal/node/logkeeper`).
