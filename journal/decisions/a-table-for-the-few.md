# A table for the few

**2027-01-05 · commit 266a2a5 · the table [now serves every operator](an-idle-operator.md); the setting and the test hold**

**Result:** blst's own code makes the first 32 signatures on each message, so an ordinary operator never runs our arithmetic on its shares. A setting turns the table off, and a test checks its constant time.

## The problem

[The table](a-cheaper-table.md) is 160 lines of our own C that handle shares. It served every operator, and SECURITY.md did not name it.
Its constant time had been checked once, by hand. A planted branch on the share passed the package's tests.

## What it saves

Three timings of 3,000 calls each, on a busy machine: a plain signature takes 186 to 212 µs, one from the table 54 to 66, and making the table 145 to 155.
From the medians:

| Signatures on one message | Who has that many | Saved in a slot, if the table serves all | Saved now |
|---|---|---|---|
| 9 | an operator of 300 seats | 1.1 ms | nothing |
| 32 | 1,000 seats | 4.3 ms | nothing |
| 940 | the whale, with 30,000 seats | 130 ms | 126 ms |

## The options

| Option | Verdict |
|---|---|
| Remove the table | The largest operators would pay three times as much for their dearest step |
| Decide by the operator's seats, at its start | Sync messages and split heads make the count for one message differ from the seats. It would also have to follow each resharing |
| **Chosen:** count the signatures on each message, and make the table after 32 | It needs no forecast. It costs any operator about 4 ms a message at most |

## The test

`TestTheTableTakesConstantTime` builds `comb.c` with cgo's own flags, marks the scalar as undefined, and runs Valgrind's memcheck. It wants no finding.
It then plants a branch and an index on the scalar, and wants each found. So the test also shows that it can fail.

blst checks its own inverse with a branch that always goes one way. The test compiles that branch out with blst's own macro. A suppression would have hidden any other finding in that function.
