# M150: A committee on Nimbus votes a late payload present

**Status.** Open, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** By reading Nimbus `0608140f3`, and then behind a stand-in. A payload that comes between 6 and 9 s gets a vote that it came in time. Nothing is slashable.

**Cause.** Nimbus's `checkPayloadPresent` asks only whether it has imported the envelope. The four other clients note when it came.
A member asks again until 9 s, since the blobs may come until then. The committee signs the fullest answer that f + 1 members got.

**Tried.** Keeping the first answer's "absent" would be false the other way round, for a timely payload that Nimbus has yet to import. The answers alone do not tell those cases apart.

**Lead.** Note the time of the event `execution_payload_gossip`, and take "present" from Nimbus only if that was before 6 s.

**Tests.** Marked as expected to fail: `TestACommitteeOnNimbusVotesALatePayloadAbsent` (`internal/lab/virtual`).
