# S50: other operators with the ids of a noted takeover's witnesses answer for them, and a key is imported twice

**Status.** Open. It is a way round the fix of [S31](S31.md). By reading, nothing is slashable that was not before that fix.

**How it showed.** Operators 13 to 16 were admitted, became the witnesses by a takeover, and took a key. They went away, and the pool's folder went back to before their admission.
The guardian took over again, and the pool admitted three other operators as 13 to 15. The first witnesses came back. `pool import` then gave the key a second committee, with no warning.
The guardian had the note of its first takeover, and nobody lied. Without the three new operators, the import is refused.

**Cause.** A takeover names its witnesses by id. `witnessesOfUnknownTakeovers` looks those ids up in our own log, which has lost their admission, and has given them to others. [S24](S24.md) was the same mistake for dropped entries.

**Tried.** In that function, count every witness as unheard unless our log has the entry that the noted takeover keeps. The test then passes, and so did four of S31's.
It would cost this: a noted takeover that was never finished, and whose kept entry is dropped, holds the gate shut until a person removes its note.
Of 350 drawn histories, one then stopped a key with every operator present, and the error's advice was false (`TestHistories -seed 32 -takeovers`). So it was not kept. A lead: have the note name the witnesses' identities.

**Tests.** `TestOperatorsWithTheIDsOfANotedTakeoversWitnessesDoNotAnswerForThem`, marked as expected to fail. It shows the two committees, and runs no chain.
