# A short manual, with a generated reference

## The problem

The users' pages had about 30,000 words in thirteen files. A pool's operator had to use grep, and called them a proof.
Each page was also a test, so the commands that a user types lay among loops and helpers that only a simulated chain needs.

## Walk-throughs

| Option | For | Against |
|---|---|---|
| Run each page as it stands | what is shown has run, in that order | the pool's page needs nine operators and 8,000 words |
| Leave the pages untested | short | they go stale |
| **Keep the scripts as test data, and hold each shown command to them** | short pages, and no case lost | the excerpts' order is not tested |

Getting started is still run whole, since a reader pastes all of it. The other pages use its names.

## The reference

Each page is made by a test in the package that has the facts, so no catalogue had to be exported. The same test fails when its page is stale.

Metrics are read from the source. A scrape would have been simpler, but both services leave out a metric whose value they do not know, so a new one could have been missed in silence.
The price is that a metric's name and help must be literals.

## What went wrong

- The first reference held the number of cores of the machine that wrote it, as a flag's default. It was stale on every other machine.
- The old page on a shared store quoted two messages that the code no longer had. Only fenced blocks are tested, so that can happen again to a message that is quoted in a table.

The five pages that took the thirteen's place have about 11,000 words.

## The second cut

By 2027-01-10 each fix had added its sentence, and the pages had 37,550 words. A reviewer said that they read like a list of fixes.
The seven pages for pools and operators went from 19,360 words to about 14,000.

| Option | Verdict |
|---|---|
| Say the same in fewer words | The pages were dense already. That was the complaint |
| Drop the special cases | They are promises, and tests hold us to them |
| **Keep the task and its warnings in the page, and give each special case to the command that has it** | Chosen. A reader meets it in `--help` and in the reference, and whoever changes the command sees it |

So about 2,400 of those words have moved into the reference, and have not gone. Another 650, on how the accounts judge their nodes and on which files of other tools were read, are now in this journal.
The price is a long help for `pool migrate` and `pool report`. Each warning about slashing or lost money stayed beside its step.
