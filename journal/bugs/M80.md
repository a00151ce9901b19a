# M80: a thief of the hot key could fill the log of a member that serves several pools

**Status.** Fixed. The fix of [C34](C34.md) had brought it, and no release had it.

**Found by** an attacker of that fix, with real log keepers in virtual time.

**How it showed.** The witnesses served one pool, and so had no room. The hot key logged a watermark for each reshared validator in each epoch, until a member with two pools was full. That member's hearing then never ended.
Such a member signs on. After a start only 2f + 1 fellows can clear it, and it takes no change of the pool. That lasts until it raises `pool_log_mib`: a new hot key or a takeover gives no room back. Nothing is slashable.
By arithmetic it took some 24 epochs if 40,000 validators had been reshared.

**Cause.** Nothing bounded the watermarks of a hot key, and a witness does not know the members' rooms.

**Fix.** Each hot key has an allowance of later watermarks: an eighth of the witness's `pool_log_mib`, with their entries and votes (`logkeeper/room.go`). A new hot key or a takeover renews it.
A witness prepares none beyond that once its log takes three quarters of that setting, even if it serves one pool. So a thief brings the log to where the members warn, or an eighth further, and a smaller log has no bound.
It is a witness's judgement, like those by its clock: no format changes, every reader takes what is decided, and a lock is finished all the same.

The models needed no change. In each of them a witness may withhold any prepare, so their searches have every history that is left. To the pool, the refusal is a jammed vote, which the same thief can bring about anyway.

**Cost.** An honest pool whose log takes 96 MiB, and whose hot key has logged 16 MiB of later watermarks, cannot resume a handover or log a further history of an import. By arithmetic that is two or three resumes of 40,000 validators.
Validators that wait at their limit then wait for `pool hot-key`, which the refusal names, and which a standing rule cannot run. Nothing warns of that beforehand, unless a member serves several pools.
To stop all votes at seven eighths, as witnesses of several pools do ([S72](S72.md)), would have halted such a pool altogether.

**Limits.** A member can still be filled if its room is smaller than the witnesses', or if the guardian's own entries have taken seven eighths of it. Its status has then warned of `pool_log_large`.
2f + 1 witnesses of an earlier build, or that lie, keep no allowance.

**Tests.** `TestAThiefOfTheHotKeyKeepsNoMemberFromItsClearing` and `TestAHotKeysAllowanceBindsOnlyALargeLogAndANewKeyRenewsIt` (`internal/node/logkeeper`), with a room of 1 MiB. No run has filled the default room.

**Attacked.** No way round was found for watermarks. With real processes and a room of 1 MiB, repeated imports were refused at 770 KiB, also after two witnesses had restarted. A refresh and a policy still went through, and `pool hot-key` ended the refusal.
Only read: a notice cannot renew the allowance twice, and no entry can be padded. A standing rule's mendings are not counted. They have their own bound of one in an epoch for each seat of a dead member.
