# W427: a move said done, and the status well, while members lacked their leanXMSS keys

**Status.** Fixed.

**How it shows.** With the leaver down, the handover does not wait for the newcomer's secrets and table, and nor did the command. The pool's status never asked for them, before or after the fork.

**The fix.** A member's answer about a key says whether it could sign with it. A move waits for each newcomer, for three epochs after the last one was ready, and fails the rest. So does the same command when it is run again, and `pool resume`. The status has `izar_key_lacking` and `izar_key_lost`, and under Izar does not count on such a member.
That is each member's own word. A liar shows in its peers' `izar_key_at_risk`.

**Tests.** `TestAMoveIsNotDoneWhileItsNewcomerLacksAnIzarKey`, and `TestIzarKeysCrossOnlyWhileTheirMembersHoldThem`.
