# S17: restored members ended a doppelganger check before they had heard the witnesses

**Status.** Fixed, but for the case that no rule can close, which is open as [S26](S26.md).

**How it showed.** A second import succeeded. Three members then went back to disks from before it, and the fourth and the witnesses were away for five epochs. The witnesses came back, and the committee voted five epochs before the end of the key's history.

**Cause.** The fix of [S3](S3.md) holds a check open by the member's own log, which was old too. The [clearing](S1.md) kept the members from signing until the witnesses answered. But the check had ended by then, and a later entry opens none again.

**Fix.** No check ends, by the member's own count or by its fellows' verdicts, until 2f + 1 witnesses have answered since the member's last start (`clearing.Asker.HeardLog`).
The witnesses may know a decided import only as a lock. So if one shows a lock on a further import, the member also waits for its log's next entry. A first fix lacked that, and the committee still voted under the history.

**Cost.** A member that starts while over f witnesses are out of reach ends no doppelganger check until they are back. Neither its fellows nor a vouch take their place in that. Its log says that it waits.
After a second import that died with its entry locked, a member that then starts ends no check in that pool until a command has finished that entry, as `pool resume` does.

**Tests.** `TestRestoredMembersEndNoCheckBeforeTheyHaveHeardTheWitnesses`, `TestRestoredMembersEndNoCheckWhileTheWitnessesHaveLockedAnImport`.

**Attacked.** [A second reader](../evidence/key-life-second-review.md) found no way past `HeardLog` by reading. But a failed import could take the log's hold away: see [S3](S3.md).
