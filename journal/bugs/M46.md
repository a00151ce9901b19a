# M46: A standing rule cannot replace a dead witness once another witness has restarted

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). A change needs no vote of operators. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.

**How it showed.** In [the sixth check](../evidence/sixth-check.md), one witness of four was killed, and another was restarted with its disk. No entry could be decided until a person ran `pool gone` with the guardian.
So the mender does not replace the dead member, although only one witness is down. It says why, and names that command. Without the restart it replaces the member.
Breaks P9 and P49 of [the promises](../evidence/promises.md).

**Cause.** A witness that has started may have lost a vote, so it hears 2f + 1 others first. With f dead it cannot. Only the guardian's word stands in for an answer, and the mender has no guardian.

**Why it stays.** `TestVoteTwins` of the model finds the twin of "B is dead, and A restarts".
A, B and a lying D decide an entry while C is cut off. B is then cut off, and A starts from an image of before. A and C hold just what they hold after the restart, and D acts as it would then.
There is no twin if nobody lies, or if B answers. So a rule that votes after the restart forks the log with one liar and one restored disk, which it bears today. What was tried against that twin:

- The rule gives the word for a member that its committee accuses. B is cut off in the twin too, so A, C and D accuse it alike. The model then breaks `agreement` ("on the word of a rule").
- A prepare stands for an answer ([M48](M48.md)). B gives neither.
- The tellings that the others have saved ([S59](S59.md)). C was told nothing, and D hides what it was told.
- A vote without C takes a pause of 12 s ([S21](S21.md)). So a disk that A has provably written less than that before its start lacks no such vote. That would free only restarts of a few seconds, needs a write every second or so, and lets a slow clock fork the log. It was not built.
- A notes on its disk that it has stopped cleanly. An image of a stopped operator has that note too.

A pool with 7 or more witnesses is not stopped by one death and any restarts.

**Tests.** Marked as expected to fail: `TestAMenderReplacesADeadWitnessAfterAnotherHasRestarted` (`internal/pool/coordinator`).

**Attacked.** By reading. The twin holds where A restarts before it has told anybody that B is silent, as in the marked test. It does not cover the usual case, in which B has been dead for hours.
Once A has excused B ([S21](S21.md)), it gives no vote without the echoes of both C and D, until both have confirmed a later telling or answered a new challenge.
So if A excused a dead witness unasked, and its tellings named the excused, then C and D would have A's last vote on their disks. One of the two is honest and intact, and could show a restarted A whether it has lost any.

**That lead was modelled, and not built.** It is `excused.go` of the model. It holds beside a liar and any restores, if the answers to challenges are saved and the end of an excuse is told.
But it forks the log beside `pool gone`, with sound clocks and no snapshot, where today's rules hold:

1. A excuses B, and tells C so. B comes back, and C is cut off.
2. A restarts with an intact disk, and the guardian says that C is gone. A votes with B and a lying D. C hears nothing of it.
3. A starts from an image of step 1. B is cut off, and C is back. C and D say that A has lost nothing, and A votes again.

Today the word counts for no later start, so A waits for B in step 3. C cannot know that it was called gone, so only a limit on the age of its telling could help.
That would hold `pool gone` up for as long, and rest the log on C's clock after a plain restore, where today it rests on none.
The model also leaves out the early votes of [M48](M48.md), and the notices, which a restore loses too. Nor would the rule pass the marked test.
