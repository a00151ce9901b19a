# S21: a witness's snapshot voted again until its own clocks showed that it was one

**Status.** Open in part. It is fixed for every snapshot that has lost over 10 s, and for a shorter one whose lost vote has reached a sound witness that it now hears.

**How it showed.** A snapshot was resumed with both clocks standing where they stood, and prepared a second entry in one round. With a liar, that can fork the log, and a fork can let a key be imported twice.
By reading, a restart with a clock that is behind did the same.

**Cause.** A witness went by its own clocks alone.

**Fix.** Rule 5 of [the model](../../model/clearing/README.md), and rule 9 of `keys/poollog` (`telling.go`, there and in `logkeeper`).
A witness saves a vote, calls the other witnesses with a signed telling of it, and gives it once 2f have answered. Each remembers its last telling, and shows its own clock.

- A telling that the witness has forgotten proves that it is a snapshot. That takes no clock, and a liar cannot forge it.
- A clock that is over 10 s ahead of its own does not count towards the 2f. If it then has too few, it catches up as after a start.

The beacon nodes' clocks were not used: a node often lies in the same snapshot, and a pool must vote before genesis.

**Cost.**

- One more step, `tell-vote`. Each of an entry's two votes waits for a round trip to 2f witnesses, and a command's first vote for a new call to them.
  In `mend-300-seats`, with 13 witnesses and round trips of up to 60 ms, an entry took 0.07 s before this fix, 0.5 to 1.2 s with a new call for each vote, and 0.2 to 0.5 s now. That was one run each, on four cores of a busy machine.
  There its keys took 52 s in the place of 40 s. Its test then failed before this fix as it did after, since a batch of handovers outlasted its epoch: 99.3% of the eligible duties landed before, and 98.5% after.
- Witnesses that the pool reaches, and that cannot call each other, do not vote. A command cannot carry the echoes, since it could keep them for a snapshot.
- A witness whose clock is over 10 s slow does not vote. One that is so much fast counts as silent for the others.
- A liar that shows a later clock, while another witness is out of reach, makes a witness catch up. If the liar then answers no challenge, that takes `pool gone`.
- A witness of an earlier build says in its greeting that it has no such step. It counts as told, so that an upgrade does not stop the log. Beside it, the rule may show nothing.

**What is left.** A votes with B and a liar while C is cut off. Within 10 s it goes back to a snapshot, B is cut off, and C is back. A, C and the liar see just what they would if B had died.
So a rule with no clock must stop the vote for any dead witness: that is `tellsAll` in the model, which breaks `outlives_one`. It would end the standing rule beside a dead witness.
A lead, not tried: pause for 10 s whenever a witness has to do without one that it told before, and never swap one for another without a start. A slow liar could then impose that pause on every other vote.
Two copies of a witness that run side by side show each other up only at an honest witness that both reach. By reading, nothing shows a snapshot whose clock is slewed to the true time before its next vote, if no witness in reach was told.

**Tests.** `logkeeper/telling_test.go`, three mutants, and `TestVote` of the model. No real snapshot was resumed. `TestABriefSnapshotThatWasCutOffCatchesUpAgain` shows what is left, and is marked as expected to fail.

**Attacked.** Running found three faults, which are mended (`logkeeper/opencalls_test.go`, `logwriter/latevote_test.go`).

- Each vote made new calls. They now stay open for the command. A snapshot has the keys of an open call, so an echo now names its telling, and a telling counts only with its signature.
- A far witness's vote came too late, so it was given no entry, and could not deal (`paused-after-deadline`). It now gets the log, and is hardly waited for again.
- With two of four witnesses on the build before this fix, no entry was decided.

With real processes and 27 of 30 operators behind NAT, an entry took 0.34 s, and 0.18 s before this fix. An entry was decided at each step of an upgrade from f14934ad, and beside a dead and a frozen witness. From v0.1.0, changes wait with two upgraded, and take `pool gone` with three, as before.
In virtual time: clocks 9 s and a minute apart, two copies side by side, and a witness that can call nobody.
