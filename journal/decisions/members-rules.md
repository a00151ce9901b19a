# A member's side of the pool's log

**2027-01-05 · commit d5e6740 · holds**

**Result:** A former member signs exactly the logged watermark or refuses, with or without a share. It erases only on every new member's proof. Policy and vouches reach the engine through the vault.
Each of a member's guards has a planted bug that a test catches. The price: one absent member keeps all old shares on their disks.

**Problem.** Under [the first handover](handover.md), each former member named its own signing limit, and the certificate took the highest. So one wrong clock raised the watermark after the others had stopped.
Members also erased by the clock alone, whether or not the new shares still existed. Three more faults were the member's own. Each began as a test on the old code (`c77bbfc`):

| Fault | What the old code did | Test now |
|---|---|---|
| An operator of another pool has our newcomer's id | `replace` failed: "we have no record of operator 5, or one with another identity" | `TestAnOperatorOfAnotherPoolCannotSquatAnID` |
| An old backup lacks 2 of 8 shares | "it holds 6 of its 8 shares; ready=true, problems [], warnings []" | `TestAnOperatorSaysWhenToBackUpAndWhatAnOldBackupLacks` |
| A restored member gets the later of two watermarks | it planned a vote from 1 to 6, around a possible one from 4 to 5 | `TestALaterWatermarkDoesNotFreeARestoredMemberOfItsFence`, `TestARestoredMemberGoesByTheFirstWatermarkWhicheverItIsGiven` |
| A member has no share | it handed over, though its own rule 6 refused every limit | `TestAMemberWithNoShareJudgesAndKeepsItsLimitLikeAnyOther` |

The rules are in the comment of `internal/node/keymanager`. The choices below were made by argument, not by building both.

## Limits

**A limit is a record of its own**, by pool, key and generation, and stays for good. It used to lie beside the share. But a member with no share must keep one too, and a share that is dealt again must find it.

**The pool is part of the name.** Any pool's log can claim any public key, with made-up members. Without the pool in the name, one pool could store a limit that stops another's validator.
For the same reason, judging a limit changes nothing in the engine unless the key is this pool's, and a certificate is stored only if a dealing has proved that the pool has the key.

**A handover also takes the new members' receipts.** The design had only their proofs. But a proof is checked against the share keys in the sharing, and the log holds any digest that the hot key brings.
A thief could make up share keys, and sign the proofs itself. `TestMadeUpShareKeysGetNoHandover` does that.

**Wrong guess: a member with no certificate can go by the log's watermarks.** The log does not say which watermark was certified, or whether any was. The request now brings the former generation's certificate.

**Wrong guess: only a key's first resharing after a takeover needs the high fence.** A takeover can drop two generations, and an import's watermarks need not rise. Reading the rules for the model found both.
So a lowest source of 0 is now only for a resharing in a log that has had no takeover. Without finality, any other new generation may need a vouch.

## Erasure

The holder of an old share asks each new member over the links, once a slot, until it has all of this epoch's proofs. It checks them only then, so a dead member costs no pairing.
A member signs each proof once in an epoch, however often it is asked. The pool takes no part, so old shares go even if its machine is down.

**A Byzantine member can keep the old shares alive.** In `TestSevenOperators` the liar cheats as a dealer, gets no share of 7 of the 16 validators, and so can prove none.
Their old shares stay, under their limits, until the pool replaces that member. Erasing on 2f + 1 proofs would avoid that, but one more lost disk could then lose the key.

## Ids

The links, the engine and the status use *local ids*. A peer gets the id in its record, unless another identity has that one here.
**Wrong guess: members can order a committee by the ids in their peers' records.** One identity can sign records with two ids, for two pools, and two members may each keep another. The order now comes from the certificate.

## Policy

The vault holds a copy of each validator's policies, so duties go on if the log's file is lost. An older copy of the log never replaces a newer one's policy.

A fee recipient had to hold *from its epoch*, and two parties outside the engine stood in the way:

- A beacon node knows one recipient for each validator. It is told the new one at the deadline of the old epoch's last block. Told at its usual time, it builds blocks that the members refuse.
- A relay heeds only a newer registration, and we cannot see whom a builder pays. So a change brings a new timestamp, and the validator takes no builder's block for two epochs. That costs two epochs of MEV at each change of policy.

`TestAFeeRecipientHoldsFromItsEpochAndNoDutyIsLost` changes the recipient while one member is down, and then kills another. Every slot has a block.
With `-policy-load 'validators: 512, slots_per_epoch: 32, aggregation: true'`, every attestation and all 192 blocks landed, and each block paid its epoch's recipient. Builders made 44 before the change, and 48 after.
That run is in virtual time, so it says nothing about speed.

The settings `builder` and `gas_limit` are gone, since members could differ in them. The policy's timing is the wait for the block. The deadlines are the chain spec's.
One answer of the beacon node serves all of a slot's votes, so an operator whose two pools name two waits takes the longer in slots that they share.

## Backups

The status compares a fingerprint of the shares and limits with one that `splitkey backup` notes, after it has opened its copy.
A time of last change would not do: a backup can begin between the stamp and the save, and a restored vault would look older than its note.
