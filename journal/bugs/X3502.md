# X3502: an operator whose volume was unmounted wrote its shares to the disk beneath

**Status.** Fixed.

**Found by** an outside tester (a model). Case: vault-is-copied-under-its-mount.

**How it showed.** The volume went under a running operator. It took the missing vault for damage, and wrote it anew into the bare mount point. That copy outlived the shares' erasure.

**Cause.** Only the slashing store checked that its folder was still the one that it had opened.

**Fix.** The lock on an operator's folder now registers it. Package `disk` makes no file or folder under that path while another folder has the name, so the vault, the tables and the ceremonies all have the check. A folder that was deleted may still be made anew, since the shares in memory may be the last.

**Cost.** Two `stat` calls for each file that is made. While the volume is away, no share can be saved.

**Tests.** `TestNothingIsWrittenBeneathAClaimedFolder`.
