# An interrupted `pool delegate`, run again, resets the key's counts and pays again
Kind: security, broken promise
Takes: an interrupt or a lost answer, and one job before the repeat
Breaks: P81 (a repeat pays for nothing twice), P86 (a delegated key is held to its counts)
Seen: 2 of 2 runs; control 0 of 1

`pool delegate --validators 2` was interrupted in its wait for finality. The service made 2 validators with the key. The same command, run again, sent a second transaction and printed "has created 0 of 2". The next job made 2 more.
docs/automation.md names three requests for which a repeat can mean "once more". This is none of them, and has no flag to tell the two apart. An earlier tester had read this as a lead. `repeated-delegate-doubles-limits` was another cause: two keys.

Cause, by reading: `isRepeat` (internal/pool/coordinator/delegate.go) is false once `Created` or `Exited` is above zero.

Fix to try: take the same terms within the hour for a repeat whatever the counts, and have a flag ask for a refill.
