# S579: an import that was refused as live elsewhere signed later

**Status.** Fixed.

Case: refused-import-signs-after-restore

**Found by.** An outside tester, on real processes.

**How it showed.** All members found the old client, so its owner left it running. Three were later restored from current backups, or had been down during the check. They found two quiet epochs and attested, and 4 of 4 were slashed when the old client returned.

**Cause.** A sighting lay only in the vault of the member that made it, and did not count as a reason for a backup.

**Fix.** Members tell each other the epoch of a sighting. One that did not watch that epoch does not pass the key by itself. Any member's word could not be a veto for all, since one liar would then bar the import for good. A sighting also asks for a backup, and the status advises `pool stop` to an owner who keeps the old client.

**Cost.** One more field in a frame, which v0.3.0 ignores. A liar can hold a member that restarted during the check, until f + 1 others pass it or the pool imports again. For a sighting that no running member has, see [S961](S961.md).

**Test.** `TestOnlyAMemberThatWatchedPassesAKeyThatAnotherSawLive`, and the model's control `ignoresSightings`.
