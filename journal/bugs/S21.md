# S21: a witness's snapshot voted again until its own clocks showed that it was one

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). No operator votes on the log, so no snapshot can vote twice. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.
That leaves out the one entry with which the guardian takes a silent witness off.

**How it showed.** A snapshot was resumed with both clocks standing where they stood, and prepared a second entry in one round. With a liar, that can fork the log, and a fork can let a key be imported twice.
By reading, a restart with a clock that is behind did the same.

**Cause.** A witness went by its own clocks alone.

**Fix.** Rule 5 of the model, and rule 9 of `keys/poollog` (`telling.go`, there and in `logkeeper`).
A witness saves a vote, calls the other witnesses with a signed telling of it, and gives it once 2f have answered. Each remembers its last telling, and shows its own clock.

- A telling that the witness has forgotten proves that it is a snapshot. That takes no clock, and a liar cannot forge it.
- A clock that is over 10 s ahead of its own does not count towards the 2f. If it then has too few, it catches up as after a start.

No clock shows a snapshot of under 10 s, so its lost vote must have reached a witness that it tells again (`excuses.go`, and `pause.go` of the model).

- A vote waits for the echoes of all others. A second after 2f have answered, the witness excuses the rest, and does without them once 12 s have passed. A snapshot from before the excuse is then old enough for the clocks.
- A later snapshot knows of the excuse. So f + 1 of the echoes must be from witnesses that it has not excused. If only that fails, it catches up as after a start.
- An echo ends an excuse. That witness counts again once a later telling is confirmed, for which a witness tells of no vote about once a minute meanwhile.
- Each witness saves what it is told ([S59](S59.md)).

The beacon nodes' clocks were not used: a node often lies in the same snapshot, and a pool must vote before genesis.

**Cost.**

- One more step, `tell-vote`. Each of an entry's two votes waits for a round trip to 2f witnesses, and a command's first vote for a new call to them.
  In `mend-300-seats`, with 13 witnesses and round trips of up to 60 ms, an entry took 0.07 s before this fix, 0.5 to 1.2 s with a new call for each vote, and 0.2 to 0.5 s now. That was one run each, on four cores of a busy machine.
  There its keys took 52 s in the place of 40 s. Its test then failed before this fix as it did after, since a batch of handovers outlasted its epoch: 99.3% of the eligible duties landed before, and 98.5% after.
- The first vote after a witness has died takes 13 s longer, and so does the first after each start beside it, unless the guardian has called it gone, or takes it off the witnesses with that very entry. Later votes take no longer.
- Each vote waits for the slowest witness, for up to a second. A liar can take that second each time, and impose three pauses, and then one in two minutes, on each other witness. Liars that take those in turn can make most votes pause, and from f = 2 on, all.
- If one witness has missed a vote, and another dies before the first is seen to be back, changes wait for the second or for `pool gone`. As a rule that is seen within a second of a restart, and within a minute of a cut. A pause under way can put that off until its end. A liar can make use of that ([M88](M88.md)).
- Witnesses that the pool reaches, and that cannot call each other, do not vote. A command cannot carry the echoes, since it could keep them for a snapshot.
- A witness whose clock is over 10 s slow does not vote. One that is so much fast counts as silent for the others.
- A liar that shows a later clock, while another witness is out of reach, makes a witness catch up. If the liar then answers no challenge, that takes `pool gone`.
- A witness of an earlier build says in its greeting that it has no such step. It counts as told, so that an upgrade does not stop the log. Beside it, the rule may show nothing.

**What is left.** A votes with B and a liar while C is cut off, and so pauses. It goes back to a snapshot from before that, B is cut off, and C is back.
If A's clock is then no more than 10 s behind C's, A, C and the liar see just what they would if B had died. That takes a clock at C that is over 2 s slow, or one at A that has made up for the lost time with no step and no stall, as by slewing.
A rule with no clock must stop the vote for any dead witness: that is `tellsAll` in the model, which breaks `outlives_one`. A longer pause would bear more skew, and no slewing. It would also outlast a command's timeout of 15 s.
The entry that takes a silent witness off has no pause, so for that entry a snapshot of under 10 s is enough, if that witness is back at once.
`TestASnapshotFromBeforeTheEntryThatTakesAWitnessOffVotesNoMore` shows that, and is marked as expected to fail. See "Tried for that entry" below.
Two copies of a witness that run side by side show each other up only at an honest witness that both reach.

**Tried for that entry.** Three times, it was given the pause like any other: `staying` goes from `PauseLeft`, and nothing else changes. The model holds for that rule, and the marked test then passes.

- The first time, two tests of `pool replace` with real processes did not end within their runs.
- The second time both passed, in 5 runs each on four cores. But where the dead operator was a witness, `pool replace` took 15.7 to 17.5 s, against 5 s in the one run without a pause.
  In each of those four runs of `TestReplacingRescuesACommitteeWithAByzantineAndADeadMember`, the new shares began in the last epoch that the test allows. By arithmetic, a second or two more would fail it.
  A fault test's timing may not be changed, and one that fails now and then blocks every change. So it was left out. The other tests with real processes were not all run with it.
- The third time it was committed (`99b1fc37`), after that test had passed 12 more runs. But a replacement then begins 13 s later, and two fault tests in virtual time failed:
  `TestARestartDuringAHandoverStopsNoValidator` in 16 runs of 20, and `TestAReplacementBesideADeadMemberAndAWrongClockStopsNoValidator` too. Neither broke a promise, but both would have needed other timing. So it was taken out again.
  That commit is the fix for whoever can rewrite those tests, and have them checked.

Three ways to have the safety without that time were thought through, and not built.

- No wait at all cannot do. The silent witness hears nothing, the liar says what suits, and the snapshot has forgotten, so only the time that has passed can show the lost vote.
- A witness could begin the pause as soon as its link to another is lost. Each restart of a witness would then put it in doubt, which makes [M88](M88.md) ordinary.
- A vote that does without a witness could ask for clocks within 2 s, so that a pause of 4 s would do. An echo that takes over 2 s would then stop changes beside a dead witness.

**Tests.** `logkeeper/telling_test.go` and `excuses_test.go`, five mutants, and `TestVote` and `TestPause` of the model, at f = 1. With `-deep`, `TestPause` also has f = 2. No real snapshot was resumed.
`TestABriefSnapshotThatWasCutOffCatchesUpAgain` shows what is left, and is marked as expected to fail: its snapshot's clock runs on during the pause.

**Attacked.** Running found three faults, which are mended (`logkeeper/opencalls_test.go`, `logwriter/latevote_test.go`).

- Each vote made new calls. They now stay open for the command. A snapshot has the keys of an open call, so an echo now names its telling, and a telling counts only with its signature.
- A far witness's vote came too late, so it was given no entry, and could not deal (`paused-after-deadline`). It now gets the log, and is hardly waited for again.
- With two of four witnesses on the build before this fix, no entry was decided.

With real processes and 27 of 30 operators behind NAT, an entry took 0.34 s, and 0.18 s before this fix. An entry was decided at each step of an upgrade from f14934ad, and beside a dead and a frozen witness. From v0.1.0, changes wait with two upgraded, and take `pool gone` with three, as before.
In virtual time: clocks 9 s and a minute apart, two copies side by side, and a witness that can call nobody.

The pause was then attacked by somebody who had not written it.

- No new fork was found. A vote still needs the 2f echoes that it needed before, so by reading neither the guardian's exemption nor a telling of no vote gives away anything that was held.
- The model holds at f = 2. With the pause, the doubt or the saved tellings taken out of the code, a test fails for each.
- Running found [M87](M87.md), which is mended, and [M88](M88.md), which is open.
- With real processes on a busy machine, four witnesses restarted in turn, three times over, while `pool policy` ran again and again. None of that took `pool gone`.
  Two of 22 commands failed, as their policies came too late for epochs of 4 s, and the later ones went through.
- In `TestMendingReplacesADeadOperatorBesideLiars` the pause cost no eligible duty, and 358 seats moved. The test failed all the same, with 98.98% of the eligible duties, and most misses fell in the slots of the handovers.
  At `c06a5065` it failed too, with 96.18%, on a busier machine. That was one run each.

Is the pause worth it? It closes only a snapshot of under 10 s, beside a liar, where each of two votes misses another witness. It costs 13 s after each death, and gives a liar M88, which can come far more often.
It is kept since a fork can slash, and a stall ends with one command. The gain is narrow, and no further rule should be built on it without weighing that again.
