# P3604: one or two liars kept honest members from hearing yes

**Status.** Fixed.

**Found by** an outside tester (a model). Cases: retired-operator-keeps-all-from-stopping, liar-hides-behind-two-honest-members and two-liars-make-members-lack-shares.

**How it showed.** A retired operator with no seat made all others hear no. One liar of seven that refused two links counted as two members, and was not named. Two liars of seven made all others say that they lacked shares, also once the liars were dead.

**Cause.** Each of these words of a peer was believed with no regard to who said it, or to how many faults it could stand for.

**Fix.** A retired guest is no dependent once its seats have moved. Missing links count as the fewest members that cover them, and the answer names them. A forgotten pool takes over f linked members of one committee, which the warning names.

**Cost.** An operator that was restored from before a pool learns of it only from over f fellows of one other committee. An admitted liar can still say that it needs each forwarder, until the pool retires it.

**Tests.** `TestARetiredOperatorThatSignsNothingIsNobodysDependent`, `TestAStopWeighsEachCommitteeThatMaySign`, `TestOnlyOverFLinkedMembersShowAForgottenPool`.
