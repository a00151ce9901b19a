# W1542: with `--transactions`, nothing said why a first file of deposits is not called new

**Status.** Open: only the words were mended. Found by an outside tester. Case: first-deposits-are-called-old, which still exits 1.

**How it showed.** The run of `pool create` or `pool top-up` that first wrote the file said `"new": false`, and that it may have been sent. A script that sends only new files sent none.

**Cause.** A file is new if the very process that writes it has put its record into the log, which takes that record once. With another wallet, one run exports the record and a later one writes the file.

**Why no note helps.** Take a snapshot of the disk after the export. Send the record, run the command, and hand its file to a multisig. Put the snapshot back before that has paid, and run the command again.
Both runs see the same folder, to the inode, and the same chain. The members sign the same deposit for both, and keep no note of it. So a rule that calls the first file new calls the second new too, and 32 ETH are sent twice. A further record for the wallet only moves the snapshot one step on.

**Not built.** Members could say whether they have signed a deposit before. That is a new answer of the key manager, which members on v0.3.0 and restored ones cannot give. A script would still need its own record for those. A member need keep no note on disk: it could say "first" only in the process that has stored the share, and a file would be new if a threshold says so. Two runs' thresholds share an honest member. That takes a new step, and so a new version of the pool's requests. It was designed, and not tried.

**Fix.** The command says that the first file gets this caution too. The manual tells a script to go by its own record.

**The second fix.** The result says `"novelty": "unknown"`, where a true repeat says `repeat`. `new` stays false for both. We weighed `null`, but a script that skips a file only for `false` would then send a repeat.

**Cost.** A field in the JSON. A script still needs its own record.

**Tests.** `TestAnotherWalletsFirstDepositsAreExplained`. `TestAnotherWalletsFirstDepositsAreNew` is marked again, since the members could know what no folder can.
