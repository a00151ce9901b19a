# Exporting a history

**2027-01-04 · commit c998e9e · holds**

**Result:** An EIP-3076 export does not rely on the disk. It covers all that the committee can have signed by the current slot, which costs the next client the rest of that epoch.

**Problem.** An EIP-3076 export tells the next client what it must not sign. An ordinary client writes out its disk. An operator's disk is not enough: it may be an old one, and even a
current disk lacks whatever the committee signed while this member was away.

**The options.** None needed measuring.

1. *The disk.* Too little, for both reasons. This option remains as `--disk-only`, for when no beacon node answers.
2. *The running operator's [fence](fence.md) or its disk, whichever is higher.* This was the first design. But once the catch-up is over, the fence no longer rises, so what a
   committee signs without us after that is still missing. It also needs one path for a running operator and another for a stopped one.
3. **The fence of an operator that starts at this moment**, or the disk if that is higher: source E − 1, target E and the current slot, by our clock or the beacon node's,
   whichever is later. It covers all that any threshold can have signed, and needs no running operator. E is the current epoch.

**What it costs.** The next client misses the rest of this epoch. On a chain that is not justifying epochs, it cannot attest until one from E − 1 on is justified.

If the output file is an earlier export, the new export keeps the higher values of the two. Any other file of that name is left alone.
