# S7: a witness that had lost its vote voted again, and the log forked

**Status.** Fixed, up to the bound below, and but for [S21](S21.md). What lies beyond the bound is open, as [S28](S28.md).

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Three of four witnesses decided an import. Two of them came back with empty `pools/` folders while the third was away, and decided a second import of the key with the fourth. Nobody lied.

**Cause.** A witness took its disk for current. No disk can show that.

**Fix.** Rule 5 of the model, which now also has the places before and after the vote. It is rule 8 of `keys/poollog`, in `catchup.go`.

- At its start a witness signs a challenge, with a nonce and a round: its clock plus `MaxLead`. A step of its wall clock of over 2 s counts as a start, since a resumed snapshot shows as one.
- Another witness enters that round for all places, and signs its head and its lock. The answer counts once the first has that head, and it takes the lock.
- It votes once it has the answers of 2f + 1 others of the present witnesses. It calls them itself (`logkeeper/catchup.go`), and a command carries what is missing (`logwriter/catchup.go`).
- The guardian's word that a witness is gone stands for one answer. That is a mandate to retire the witness, which no entry can carry. So no lasting format changed, and an offline guardian signs it like any other.
  `pool gone` gives it. With the guardian at hand, so do `pool replace`, `--without` and the end of a takeover, but only for a witness that is silent, and only if the vote needs it.
- Each witness may raise another's round four times, and then once a minute. So it cannot jam the vote.

The log now bears f + 1 witnesses that lie or lose their vote, of which f lie. On the guardian's word it bears f, as before.
The model's `assumption` cases show the forks beyond that: three lost votes of four, a liar and two, or two and a wrong word.

**Cost.**

- With f witnesses dead, a restart of another blocks changes and the standing rule until the guardian gives its word. The word is not saved, so each further restart needs it again until the dead one is replaced. A lying witness can play dead to the same effect.
- A witness of v0.1.0 cannot answer. So changes waited in the middle of an upgrade of the witnesses, until [M48](M48.md) was fixed.
- New witnesses must hear each other. If f of them are dead from the beginning, they need the word.
- For as long after a start as two witnesses' clocks differ, one may refuse the other's round. A command waits up to 5 s for that to pass. Without that wait, a pool with one clock 3 s slow could not create its keys right after the start (`TestEachFaultShowsInEachView`).
- Two new steps, and three optional fields of a standing.

**Tests.** `TestAWitnessThatHasLostItsVoteCatchesUpBeforeItVotes`, `logwriter/catchup_test.go`, `coordinator/gone_test.go`, `TestAWitnessThatDiesAfterTheOthersRestartBlocksNoChange`, and `TestVote` of the model.
The test worlds of `logwriter` and `coordinator` make no calls between operators, so a writer now carries the first answers there.

**Attacked.** [A fresh reader](../evidence/key-life-review.md) replayed an old word at restored witnesses ([S19](S19.md)), and found two ways to lose a vote with no start ([S20](S20.md)). Both are fixed. Snapshots whose clocks show nothing remain ([S21](S21.md)).
By reading, forged or late answers and a liar's lock gain nothing. An implied word is no weaker than `pool gone`, but `--without` gives it with no warning that the bound falls to f.
[A second reader](../evidence/key-life-second-review.md) read the wait for a witness with a slow clock. It changes only how long a command asks.
