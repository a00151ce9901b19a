# A pool's log passes `pool_log_mib` by one record

Kind: broken promise, with no harm in sight
Takes: an operator with two pools, and a log that fills its room
Breaks: P185, "each log takes at most `pool_log_mib`"
Seen: 2 of 2 runs, by an outside tester: 1,053,257 and 1,058,041 bytes in a room of 1,048,576. Control 0 of 1

The warning comes at three quarters, the copy then grows no more, and a higher setting mends it.

Cause (read): `checkRoom` in internal/node/logkeeper compares the size without the next record.

Fix to try: add that record's size, or say in docs/reference/settings.md that the last record may pass the bound.
