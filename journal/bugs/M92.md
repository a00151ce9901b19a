# M92: members that had handed over and then restarted across the watermark waited for a command

**Status.** Fixed. It is a part of what the fixes of [M1](M1.md) and [M45](M45.md) had left.

**How it showed.** With real processes, and then in virtual time. All four had handed over, the pool died, and all were down until the watermark's epoch had begun. No later duty landed.

**Cause.** A member keeps only its limit over a restart, and made the request anew only in the epoch before the watermark.

**Fix.** It also makes it for a logged watermark that is its stored limit, with the present epoch's proofs. It then only repeats its promise, as rule 4 of the model has always let the pool ask of it.
A fellow with no such limit still follows nobody once that epoch has begun.

**Cost.** While too few new members give their proofs, such a member calls each twice in a slot.

**Limits.** It takes 2f + 1 members with that limit. The rest is [M63](M63.md).

**Tests.** `TestMembersThatHaveHandedOverFinishAfterARestartAcrossTheWatermark` (`internal/lab/virtual`).

**Attacked**, by reading only. The request meets the same judge as the pool's, with rule 12 and the present epoch's proofs. The stored limit and its list of members do not change.
