# L28: with short epochs, a busy member never erased its old shares

**Status.** Fixed. By reading, c99aaf23 had it too. Epochs of 32 slots leave enough time.

**How it showed.** `TestReplacingRescuesACommitteeWithAByzantineAndADeadMember` failed now and then with "operator 8 kept its old shares". Its epochs have two slots of 2 s.
In three runs that passed, every erasure came in the last 320 ms of its epoch. On two cores, with six busy loops from the commit on, no member erased anything, in two runs of two.

**Cause.** A member asked for the proofs at one slot's deadline, and looked at the answers at the next. Here that left 500 ms to check them all and to ask again, since nobody answers for an epoch that has ended.
It then waited 2 s in vain, and so missed the next epoch's first deadline too.

**Fix.** In an epoch's last two slots, a member waits up to 500 ms for the first answers, and goes on at once. No wait outlasts the epoch. What an erasure needs is as it was.

**Cost.** While a new member is silent, two polls in each epoch take 500 ms longer.

**Tests.** `TestOldSharesAreErasedAlthoughAnEpochsLastLookComesTooLate` failed before the fix. The test above is unchanged, and passed in three runs of three under the same busy loops.

**Attacked.** Only by reading, which found nothing. With the fix taken out, its test fails.
