# W904: `pool plan` gave seats to a dead operator

**Status.** Fixed.

Case: plan-seats-a-dead-operator

**Found by.** An outside tester.

**How it showed.** With one of five operators dead, it got four seats of five validators. `pool create` made one.

**Cause.** A link with a silent end counted as sound.

**Fix.** Each choice calls its members, and chooses again without the silent. The command names them. A plan that cannot do without one says that it must run first, since a plan costs nothing; any other choice then fails. `pool move` and `pool import --committee` still try a silent member, since `--without` may allow that.

**Cost.** Up to two timeouts beside hung operators.

**Test.** `TestNoChoiceSeatsASilentOrOutdatedOperator`.
