# S28: the log forks if over f + 1 witnesses lose an entry, and a key can then be imported twice

**Status.** Fixed by [the chain's log](../decisions/chain-log.md). No restored disk rolls the finalised chain back, so the log cannot fork. [The changed tests](../evidence/changed-tests.md) say what became of its marked test. The rest of this page is about the witnesses' log.

**How it showed.** Three witnesses of four decided an import while the fourth was down. All three then lost their `pools/` folders, the key's members were out of reach, and the pool's store was from a backup.
All four witnesses answered, and `pool import` gave the key a second committee. Nobody lied.

**Cause.** A witness caught up from 2f + 1 others, and an answer counted in full even if its maker could see that it had lost something.

**Fix.** Rule 5 of the model, and rule 10 of `keys/poollog` (`lostvotes.go`).

- A witness's vault notes how far its log has come. While the log is behind that, it neither votes nor answers a witness.
- A witness with no vote on its disk says so in its answer. If it was a witness for the log's last entry, it has lost its votes, or is one of at most f that never had any.
  Of those that a witness hears, and itself, 2f + 1 must be no such one. That also holds beside a liar, and after a wrong `pool gone` for a silent witness.

And outside the log (`coordinator/dealtimports.go`):

- Before an import's sharing is logged, the pool notes the key and its members in its folder, and beside each guardian key at hand where it can write.
- Each later list of its members is noted too ([S73](S73.md)).
- If the log lacks that import, the key goes to other members only once 2f + 1 of each noted list answer with the same log and have no certificate ([S80](S80.md)), or with `--risk-slashing`. An honest one of those would bring the entry.

**Cost.**

- An import that was dealt and never logged needs `--risk-slashing` to go elsewhere while over f of its members are away. The notes grow with each imported key, and are written whole for each batch.
- After two witnesses have lost their logs, changes wait for `pool gone` with their names, even if the pool's store has every entry.
- If the witnesses' vaults know of an entry that nobody has, only a takeover gets the pool going again.
- A witness saves its vault once more for each new entry. Three optional fields, and one more signed kind.

**What is left.** Three witnesses come back with old copies of both the vault and the log, and both notes are lost or old, or v0.1.0 has made the import and no command of a later release has read it ([S98](S98.md)). No disk in reach has anything from after those copies, so all see just what they would after a plain restart, in which they must vote.
The model's `assumption` cases have that, and the same for two such witnesses beside a liar or a wrong `pool gone`.
An old vault with no log is the same if the witness has never voted on an entry that anybody in reach still has.

**A second reader's verdict.** The argument holds for the witnesses: `TestVoteTwins` of the model now finds that twin, and finds none if only two are restored. So no rule keeps the log from forking.
It did not hold for the import. The twin had left out the pool's own folder and the guardian's disk, which take part in both imports. That is the second part of the fix.
With those old too, only the key's first members know, and they are out of reach. An import could wait for all but two operators of the pool, which a large pool could never run. The doppelganger check shows the first committee only while that attests.

**Tests.** `TestThreeWitnessesThatHaveLostAnImportLetNoSecondCommitteeIn`, `coordinator/dealtimports_test.go`, `coordinator/lostlogs_test.go`, two mutants, and `TestVote` of the model.
`TestThreeWitnessesWithWholeOldDisksLetNoSecondCommitteeIn` shows what is left, and is marked as expected to fail. Its pool has lost both notes. These show the two committees, and run no chain.

**Attacked.** By reading: `weighBlanks` across a change of witnesses and a takeover, and one honest restore of the vault, the logs or both. None stops the log for good.
A liar that answers the pool did, by running: see [C25](C25.md).

The note, by running: two ways round it are [S73](S73.md). By reading, it strands no key: it is asked only while the log has no sharing of the key, so never after a stop or a replacement, and `pool apply --dropped` does not ask it.
Noted members that the pool has retired count as silent although they run, and the refusal now says to admit them again.
