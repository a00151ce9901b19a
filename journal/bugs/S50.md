# S50: other operators with the ids of a noted takeover's witnesses answer for them, and a key is imported twice

**Status.** Fixed. It was a way round the fix of [S31](S31.md).

**How it showed.** Operators 13 to 16 were admitted, became the witnesses by a takeover, and took a key. They went away, and the pool's folder went back to before their admission.
The guardian took over again, and the pool admitted three other operators as 13 to 15. The first witnesses came back. `pool import` then gave the key a second committee, with no warning.
The guardian had the note of its first takeover, and nobody lied. The same held with no second takeover, where the first witnesses admitted the three.

**Cause.** A takeover names its witnesses by id. The gate looked those ids up in our own log, which had lost their admission, and had given them to others. [S24](S24.md) was the same mistake for dropped entries.

**Fix.** A takeover's ids mean what they meant at its kept entry. `witnessesOf` finds that out, for both of the gate's uses of a note:

1. from our log, if that has the kept entry;
2. or else from the note, which now lists the identities. A draft carries them to an offline guardian;
3. or else, for the note of an earlier build, from the dropped entries, if those have the kept entry and gave that id to nobody else.

Nobody answers for a witness that none of these identifies.

An earlier trial had only the first. A takeover that was never finished, and whose kept entry was dropped, then held the gate shut with every operator present (`TestHistories -seed 32 -takeovers`). That history passes now.

**Cost.** The mandate file has a new optional field. In a draft the identities are the drafter's word, as its list of takeovers is.
With an earlier build's note whose kept entry nobody shows, an import needs `--risk-slashing`, or a new takeover if the note is the later one.

**Tests.** `TestOperatorsWithTheIDsOfANotedTakeoversWitnessesDoNotAnswerForThem`, and those of `coordinator/notedwitnesses_test.go`, with both kinds of note. These run no chain.
`noted.pml` is the note's model.

**Attacked.** Its tests fail if the note's identities are replaced by our log's. By reading, a drafter that lies about identities gains nothing: it could as well leave the gate out, and a log that has the kept entry overrules the note.
