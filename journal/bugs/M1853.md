# M1853: a member that has slept through a move dates it from its own return

**Status.** Gone with [the wait itself](../decisions/absence.md), and so is its test. An operator on v0.3.1 keeps it.

**Found by.** An outside tester, as what the fix of [M1722](M1722.md) leaves. Case: reboot-after-a-member-is-back-counts-as-a-move.

**How it shows.** A member is away while an operator moves. That operator reboots within 90 seconds of the member's return. Beside a dead member, it then signs no vote for 93 seconds.

**Cause.** A peer counts from the first token that it has got from the new place.

**What was weighed.** A token could name the time at which its keeper began. That changes the token's frame and shortens a wait that guards against a double vote, so it needs the model first. It was not tried, for lack of time.

**Test.** Expected to fail: `TestARebootIsNoMoveToAPeerThatHasSleptThroughTheMove`.
