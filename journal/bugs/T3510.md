# T3510: the audit passed three of five bugs that were planted in Izar's rules

**Status.** Fixed.

**Found by** the last check under Izar (a model).

**How it showed.** A note that keeps a booked lane, a loan on one answer, and a start that ignores its peers' clocks all passed. The check's own play caught the first in one run of five.

**Cause.** The audit saw only partials, and those bugs seldom get as far as a wrong one while another rule still helps. The drawn plays left it to chance whether the planted rule was the last that stood.

**Fix.** The record has each member's words on its leaves, its coin shares, and the answers that a lender gets. The audit fails a used leaf that is offered again, and a loan on f answers. Five plays in virtual time each leave only one rule between a member and its signature.

**Cost.** One more file for each process, in runs that record partials.

**Tests.** The five of `virtual/planted_test.go`, with the mutants `audit-*`.
