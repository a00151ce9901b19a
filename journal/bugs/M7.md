# M7: A resharing of 7 leaves out a member that is briefly down, and succeeds

**Status.** Fixed, but for the replacement of a faulty member: [M25](M25.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A resharing of 7 leaves out a member that is briefly down, and succeeds. That committee then bears one fault, for good. Breaks P4, and P42 of [the promises](../evidence/promises.md).

**Cause.** `whyAbort` let a second attempt go on without any member, if more than a threshold still got a share.

**Fix.** At every size that takes `--without`. The move stays open, so `pool resume` deals it to all once the member is back.
There are two exceptions, in which the committee loses nothing: the member is a proved cheat, or a faulty member leaves in the same resharing. In the second, the command and the mender name who has got no share.

**Cost.** One member that is down, or that refuses, holds up a refresh, a resize or a move of a larger committee, until a person names it.

**Tests.** `TestACommitteeOfSevenStillBearsTwoFaultsAfterARefresh`, unchanged, `TestAResharingOfSevenLeavesNobodyOutUnasked` and `TestTheReplacementOfADeadMemberNamesWhomItLeavesOut`.

**Attacked.** By running: without the new refusal, its test fails. By reading, `dropsFaultyMember` also takes a leaver that is only briefly out of reach for a faulty one. The command then names who has got no share: that is M25.
