# S1880: an opening that lacked a generated key brought back its former members

**Status.** Fixed. Cases: left-out-creation-signs-twice, left-out-created-key-signs-twice and takeover-drops-created-key-signs-twice. With the fix none slashes (one run each).

**Found by** a developer, from a reader's doubt about [S1700](S1700.md), and in the same hour by an outside tester.

**How it showed.** On v0.2.0, keys were created and then moved. Restored witnesses went on from before both, and migrated. The holders signed on. The former members came back from images with their first shares, and 6 of those 6 validators were slashed (one run on real processes).

**Cause.** S1700's fix spared a generated key that the opening lacks, since nobody else can come by it. Its former members can. And once a view had the opening, it passed any disk, although this log cannot show that key's move.

**Fix.** An opening lifts the rule of recent use only for the keys that its log has. For any other, views still pass only a disk that shows the key in use. The model's control is `trustsAnyOpening`.
To end such a key instead would have stopped every left-out validator for good, and it has no keystore.

**Cost.** If more than f holders of a left-out key are away for over two epochs, it waits for their `splitkey vouch`. Each member keeps a set of its migrated keys in memory. [S515](S515.md) applies as before.

**Tests.** `TestAnOpeningThatLacksAGeneratedKeyBringsBackNoFormerMembers`, in which two committees voted before the fix, and the mutant `opening-passes-a-left-out-key`.

**Since [the retirement](../decisions/retiring-the-old-programs.md).** The rule of recent use is gone. An opening carries no key that it lacks, so both committees stop, and the key can only leave by a withdrawal request.
