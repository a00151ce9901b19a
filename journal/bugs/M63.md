# M63: If over f former members miss the epoch before a watermark, only a command can finish the resharing

**Status.** Fixed by [the chain's log](../decisions/members-handover.md): members sign the next epoch's watermark in every epoch, with no command. The rest of this page is about the witnesses' log.

**How it showed.** In virtual time a command dies with its sharings in the log. Two members of four are down until the watermark's epoch has begun, and come back with their disks. No later duty lands.
By our reading the same follows if some have handed over, and over f have refused until then. One liar beside a dead leaver [can bring that about](../evidence/mending-review.md#the-six-missed-duties).
Breaks P9 and P50 of [the promises](../evidence/promises.md).

**Cause.** The old shares may not sign on, since a certificate may exist: see the model's twins. To sign the watermark late can slash, as the control `signsLate` shows.
So the resharing needs a later watermark, and only the hot key can log one.

**What was tried.** Three rules for a later watermark with no hot key, in `later.go`.

| Rule | Result |
|---|---|
| Members in doubt hand over for the next epoch, with no entry | **Slashable.** One that has followed them is restored, the witnesses clear it, and it signs beside the successors |
| The witnesses log it, on the word of f + 1 members that cannot sign | Nothing new is slashable, but the committee stays stopped if one member is in doubt and another is silent |
| Members that can sign give that word too | Holds, in 228,134 states, if the witnesses do decide the entry |

In one trial in virtual time, a command logged the later watermark and died before any handover. The members of the marked test did the rest, and all its duties landed. So the entry is all that is missing.

**Why the third rule stays out.** It was not built. Somebody must lead that vote, and an operator has no writer: it may not link `internal/pool`.
Whoever leads a vote can also jam it, as `TestANewHotKeyEndsAThiefsJamWithNoDelay` shows. A new hot key ends a thief's jam at once. A lying member could get its fellows' word in every epoch, and so block `pool resume` and its own replacement, which work today.
One fixed round for each epoch might bound that. It would change the vote and its catching up, which keep the log from forking, and it has neither a model nor a review. So no proof says that a fix is impossible.

**Two more ways in** came with fixes of slashing bugs. A tester of those found both, with real processes, and the build before them signed on in each. The fixes stay, since a stop costs less than a slashing.

- [S120](S120.md): over f members restart, and a resharing later in that epoch logs its watermark and fails before any handover. If it failed because over f new members have died, `pool resume` and a move back fail too, for as long as those are away.
- [S121](S121.md): a command dies in the vote on its sharings, so the witnesses have them locked, and no log gets them. A start counts that watermark, and a member that runs on never does. So at any later time, over f restarts stop the key until `pool resume`.

For the second, a start could leave locks out of the count. That would let a plan end the doubt about a lost lock, and was neither modelled nor tried.

**Tests.** `TestTwoMembersThatAreAwayOverAnOpenWatermarkStopNoCommittee` and `TestTwoRestartsStopNoCommitteeWhoseSwitchIsOpen` (`internal/lab/virtual`), unmarked.

**Attacked.** The argument holds only where fewer than 2f + 1 members have stored the limit. The other case needed no later watermark, and is fixed as [M92](M92.md).
