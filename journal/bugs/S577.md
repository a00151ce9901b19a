# S577: the keeper proved a start after a copy had run within a minute

**Status.** Fixed.

**Found by.** A review of the keeper.

**How it showed.** A worker hung and woke by itself, or was missing, for under a minute. Copies of three members voted meanwhile. The proven workers planned that epoch again, and validators were slashed in a run with real processes.

**Cause.** Nothing on the keeper's machine tells such an absence from one with no copy.

**Fix.** Each worker gives each peer a token: its keeper's number and the time, under a MAC that only the operator can make. The peer hands back the last one from another keeper. One from the time that the stamp stands for ends the stamp. [S425](S425.md) had rejected asking the peers, since liars could take the stamp. They cannot forge a token, so one peer is enough. What remains is [S578](S578.md).

**Cost.** A frame of 50 bytes for each new link, and up to three in answer. v0.3.0 drops them. After an absence of over two seconds, the proof waits a second for the peers, during which the start slot is closed anyway.

**Test.** `TestOnePeerShowsThatACopyRanDuringAShortAbsence`. In `TestOnlyMoreThanFTwinReportsSpoilTheProofOfAWaitingWorker` the peers now forge their tokens, so that it still tests their bare word.
