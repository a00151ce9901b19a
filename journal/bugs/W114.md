# W114: `pool exit --all` exited 0, and left validators active

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** A takeover had dropped the creation of two validators of three. The command exited one, and said nothing of the others. It did the same beside a stop that was logged and never finished. An owner might then have had the operators wipe their disks. Breaks P46 and P61 of [the promises](../evidence/promises.md).

**Cause.** It took the log's seated validators for all, and asked only whether the log was current.

**Fix.** It exits what it can, and then fails if a dropped entry has a key that the log lacks, if former witnesses are unheard, if a noted takeover is missing, or if a stop has no certificate. Keys that the chain shows as leaving do not count. A draft gets a warning.

**Cost.** After a takeover whose former witnesses never answer, `--all` always ends with an error, although its exits were sent.

**Tests.** `TestAnExitOfAllKnowsOfKeysThatATakeoverHasDropped` and `TestAnExitOfAllKnowsOfAnUnfinishedStop` (`internal/pool/coordinator`).

**Attacked** afterwards, with real processes. The command failed beside an unfinished stop, and beside a dropped creation, also after a second takeover. After `pool apply --dropped` it exited all three validators, with exit 0. After a dropped refresh or move, and through a stuck node, it failed too.
