# S52: an import overruled a fuller history that only the log still had

**Status.** Fixed, by one design for this, [S49](S49.md) and [M16](M16.md).

**How it showed.** A key was imported twice, the second time with a history. All four members and the store went back to before that, while the log kept it. The owner imported again, with no history, and the committee voted under the history.

**Cause.** The log could not tell the owner's watermark from one that a thief of the hot key had logged. So the command guessed, by who showed a certificate and who was silent.

**Fix.** An import's history now comes from the log alone (`State.OwnersHistory`), when the command begins and again when it appends. `model/pool/imports.pml` has the rules, and the last word.

- The owner logs a proof by the whole key with each watermark, and the witnesses check it. Each proved watermark counts.
- A proof needs version 3 of the entry, which earlier builds cannot read. So a pool's first is logged only when all of its operators say that they can. Every other entry stays in version 2.
- From then on no earlier command can append, and this one always proves. So a later watermark without a proof is a thief's. After a takeover an older one may still come back, so there only a sharing that began with a proof has this rule.
- Every other watermark counts, unless it lies over 2,000 epochs ahead.

Members are as they were: they wait for any fuller watermark. So the last word stays, for those that do not count.

**Cost.** Once a pool has a proof, no earlier build reads its log: not an operator that joins or is downgraded later, nor a copy of the command. A proof is 80 bytes, so an entry holds 192 imports and not 256.
An interrupted import's first epoch can no longer be taken back. A pool without proofs is more open to a thief than it was: [M56](M56.md).

**Tests.** `TestAnImportKeepsAHistoryThatOnlyTheLogHas` showed it. `TestNothingIsSignedUnderAHistoryThatOnlyTheLogHas` goes on to the votes. The tests in `loggedhistory_test.go` and `proofs_test.go` have the other cases.
An earlier build is played there by an operator that does not say that it reads proofs, and by the stored sample of version 2.

**Attacked.** By running: a dropped proof that a thief leaves no room for is [S75](S75.md). A pool of eight logged no proof at all: [M77](M77.md).
With real processes of `c99aaf23`: an import beside two such witnesses went through, and that build's command still read the log. Such operators that joined after a proof were chosen as witnesses: [M83](M83.md).
By reading: nobody can log a first proof without the whole key of an imported validator, since the witnesses check it. A liar that denies reading proofs keeps the pool in [M56](M56.md).
A renewal for a logged history, while up to 2f members may sign, only raises the same members' watermark. If one of them is silent and another lies, the command does not learn that the committee has signed.
A test fails for each of these, taken out: the log's history, the thief's exception, the witnesses' check, and the wider renewal.
