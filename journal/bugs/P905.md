# P905: `pool plan` gave seats to an operator on v0.2.0

**Status.** Fixed.

Case: plan-seats-old-operators

**Found by.** An outside tester.

**How it showed.** `pool create` paid for the mandate, and made no validator.

**Cause.** As in [W904](W904.md): the refused connection counted as a sound link.

**Fix.** The same, but a plan that cannot do without it fails.

**Cost.** The same.

**Test.** `TestNoChoiceSeatsASilentOrOutdatedOperator`.
