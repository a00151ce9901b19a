# P940: a restore or a thief at its very end stopped a ceremony

**Status.** Fixed.

**Found by.** A reading of the journal, which had it as an accepted cost.

**How it showed.** Three members had signed the certificate, and the fourth was restored to before it had the table. Every later meeting failed. Or the fourth held back its signature, and so alone had the whole certificate. A thief of the hot key had one member erase its secrets, and then gave the other two that certificate. The validator could never get a key.

**Cause.** A member that has signed takes part in no other run, since a liar could otherwise get two certificates: [the decision](../decisions/ceremony.md). And each member chose between storing and erasing by what it had just heard.

**Fix.** After a meeting with a restored member, those that have signed offer their table in the next. A member takes a copy of one that f + 1 show, and all then sign the same certificate.

To store or to erase is a matter of agreement, so the log now settles it. Until the validator is reshared, a member takes any sound certificate, and erases nothing that it has signed. Afterwards it takes one only if two others show it, and erases only if none does. With one, it waits, and the guardian can replace that member. `pool izar create` also gives a halted member the certificate.

| Other way | Why not |
|---|---|
| Erase once every other member is halted | The first fix. A thief can show the certificate after that. By reading, a liar could too, in its answer to one member's last question |
| An erasure takes a mandate | The liar sees that mandate, and the race is the same |
| A halted member never takes the certificate again | A restore undoes that, and a thief alone could leave one member with the key |

**Cost.** One failed meeting, and one transfer of the table. To abandon a ceremony in its last step takes the guardian, a refresh's gas, and finality. A member takes a certificate from others only while it can read the log. The rules need this release at all honest members.

**Test.** `TestACeremonyBearsARestoreAtThePledge`, `TestOnlyATableThatTwoMembersShowIsTaken`, `TestAThiefAndALiarSpoilNoValidatorsKey` and the others in its file. The model is `model/chainlog/pledges.go`.
