# C2: whoever knew a pool's id could exhaust an operator's memory

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A stranger called again and again with the pool's reader key, and sent one long note each time. A real operator grew from 46 to 1,806 MB in 16 s.

**Cause.** The links hung up on a key's oldest line. But the relay went on waiting for the key's budget, with the message in memory.

**Fix.** The wait ends with the connection, and a message is paid for before it is read.
A key's lines pay in turn. Otherwise the lines that had ended would leave a debt, and the pool's own commands would wait long after the flood.

**Cost.** None.

**Tests.** `TestALineThatHasEndedWaitsForNoBudget`, `TestLinesThatHaveEndedLeaveNoDebt`, and `TestAnOperatorStaysSmallAndSignsThroughAFloodOfLines`, whose figures are under [C11](C11.md).

**Attacked.** By reading, and nothing was found. Every wait of a line ends with its connection, but for one ration of each key, which holds no message. See also [C11](C11.md).
