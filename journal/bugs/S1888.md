# S1888: the guardian's vouch for a restored disk lets its member surround a vote

**Status.** Not fixed. It is a [stated assumption](../decisions/assumptions.md#a-vouch-is-true), and that entry has the second reading of the argument below.

**Found by.** A reader of the README, as a way to slash with no marked test.

**How it shows.** A member votes, and is restored. Its node names an old source, and the pool vouches for the disks. The member may then surround its vote. A thief of the guardian's key can give that vouch, or move a key to members that collude, which is [S1886](S1886.md).

A pool's vouch has never given an epoch or passed the start check, and now a person's does neither. So both leave the same: a lowest source that falls to what the disk shows, which harms only if the source that the member's node names has fallen too.

**Why no fix is possible.** The thief's mandate is the owner's, byte for byte. A vouch is for the case in which nothing shows whether a disk is current: see [S1345](S1345.md).

**Test.** `TestARestoredDiskThatIsVouchedForLooksLikeOneThatWasOff` passes, and has replaced the marked test.
