# S26: restored members sign again if over f witnesses have lost the change, and all who know of it are off

**Status.** Fixed by [the chain's log](../decisions/chain-log.md): a restored member reads the switch from its own execution node. `TestRestore` in `lab/virtual` is unmarked. **It stays for disk images that hold the earlier program**, which no later build can change, so the README and the migration say to destroy those. The rest of this page is about the witnesses' log, where it is what the fixes of [S1](S1.md), [S3](S3.md) and [S17](S17.md) had left.

**How it showed.** The four members were the pool's witnesses, and nobody lied. One was down during a move, and one was off afterwards. The other two came back from whole folders of before it.
The three cleared each other, signed beside the new members, and all 8 validators were slashed. After a stop they voted over the exported history.
After a second import, three restored members voted six epochs before the end of its history. By the model, a lying witness can stand for a restored one.

**Cause.** The clearing believed 2f + 1 witnesses, and asked nobody else. And once a member had planned, a watermark that turned up late no longer stopped it.

**Fix.** For all that another operator can show:

- A hearing also calls up to 12 bystanders, drawn from the operators of the log, and gives them the same 300 ms as the last witnesses. An entry proves itself, so one is enough.
- From then on the operator calls one about four times in an epoch.
- As often, it calls one of its former fellows, and gives it the entries that it lacks. That is for a log that is too old to name the new members. It is a race with that member's next plan, and with any block before that.
- A watermark from before the start that turns up later takes the clearing back, also on the disk. The model says when that stops the committee. [S120](S120.md), [S121](S121.md) and [S122](S122.md) were ways round that.

**What is left** no rule can close. The model's `twins.go` finds a world with a certificate in which the three hold, in memory and on disk, just what they hold when one member is dead and three restart.
To wait for the fourth would let one dead member stop its committee at the next restart. The twin is of a stop or a move. `TestTwinsOfASecondImport` finds that of a second import: with two restored, with one beside a liar, or with three if all four had stored it. It finds none with one restore fewer, or if the fourth answers.

The chain was considered, and is not used. After the stop and the second import of the tests, nobody else votes, so it shows nothing.
Where successors do vote, their votes from before the start look like the committee's own from after the disk was copied. A later vote would tell, but to wait for one costs every restart from cold an epoch, and silence would still prove nothing.

**A second reader's verdict.** The twins hold, for rules that let three members sign on when the fourth is dead. These rules were looked for, and none closes it:

- The pool or the guardian as one more voice. Unlike in [S28](S28.md), neither takes part in the second act: members start by themselves, and both may be off.
- The tellings and echoes of the witnesses. Whoever was told of the change is restored, off or lying, as for the entry itself.
- A lead between a watermark's entry and its handover. The twins take as given that a handover is faster than a restart. With a lead of some epochs, a member whose last plan is younger than the lead could go on as today, and an older one could wait for all witnesses.
  That would close the stop and the move, by reading. But a member that was away for longer than the lead then waits for a dead fourth, and its committee with it, although only one member is down. That longer absence has the same twin, so this is the same choice, made less often. It also delays every replacement by the lead, and a second import's history binds at once. It was not modelled.

**Cost.** Up to 12 more calls for each start and pool, and up to eight more in each epoch. If one of those bystanders is dead, the clearing takes 300 ms longer.

**Tests.** `TestTwoRestoredWitnessesOfFourDoNotSignBesideTheNewMembers` showed the move, and passes. So do `lab/virtual/bystanders_test.go`, `TestABystanderShowsWhatTheWitnessesHaveLostAndStandsForNoneOfThem` and `TestAnOldWatermarkThatTurnsUpAfterAPlanTakesTheClearingBackForGood`.
Marked as expected to fail, in pools with no bystander: `TestTwoRestoredWitnessesOfFourSignNothingAfterAStop` and `TestThreeRestoredWitnessesOfFourKeepToASecondImportsHistory`.

**Attacked.** By running: members that start at different moments gave each other the clearing back ([S47](S47.md)), and the calls kept each operator reading its log ([M49](M49.md)). Each of the three parts was taken out, and a test failed.
By reading: a bystander can give nothing that a stranger could not offer, and delays a clearing by 300 ms at most. One that answers slowly can put a taking back off for some minutes, as a witness can.
When 600 operators start at once, they make 7,200 more calls, so each takes about 12. That was not run.
A thief of the hot key can log an old watermark for an open mandate, and so stop running members until the resharing is finished. It could already leave them stopped at their limit. `pool apply --dropped` can do the same for a resharing that it then finishes. Neither was run.
