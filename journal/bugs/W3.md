# W3: Under Gloas, a committee votes a payload absent that every node has

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** With one silent member and a late block, no head had f + 1 votes. The committee signed its target with the index 0. Breaks P19 of [the promises](../evidence/promises.md).

**Cause.** `View.CommonVote` always set the index 0.

**Fix.** The engine keeps its node's last word on the payloads of an epoch's worth of blocks, and the common vote has that index. The other index is hearsay.
Of 2f + 1 honest members f + 1 say the same, and the rest follow them.

A member that has heard nothing of the target's payload, as after a restart, took it for absent, so f + 1 such members, liars included, got that signed. It now only follows the others: see [M152](M152.md).

**Cost.** Where nodes differ on the head and also on the target's payload, a leader of the minority loses its round.

**Tests.** `TestNoCommitteeVotesAPayloadAbsentThatEveryNodeHas` and `TestAVoteForTheTargetIsNoWrongStatus`, in `internal/lab/virtual`. `TestAVoteForTheTargetGivesItsPayloadTheStatusOfMostNodes`, in `internal/core/engine`, tries every split of three members with the fourth dead.

**Attacked.** By reading only. Tried: a payload that comes after a vote, a target that has left the engine's memory, and a committee that mixes both rules. None stops a vote.
In an epoch's first slot, a lying leader could still give the fallback the index 0. Since [W27](W27.md) that takes an honest node that lacks the payload.
