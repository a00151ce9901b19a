# W33: Members whose nodes follow another branch are "ready", and the pool says "can sign"

**Status.** Fixed. It was what remained of [W7](W7.md).

**How it showed.** The nodes of two members of four had new blocks, and another target. Nothing landed for four epochs, `/readyz` answered 200, and the pool said "16 of 16 validators can sign, but something needs a look", with all 16 safe.
Breaks P55, P59 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** A node is judged by the age of its head alone. The members take part in each round, so none is absent, and `duty_missed` is a warning, which a pool is not told.

**Fix.** Nobody can tell which branch is right, so none is named. An operator has the problem `no_agreement` once a committee's attestations have ended so for a whole epoch.
It tells the pool that committee's members, in the new field `disputed`. The pool then does not count on it in that committee, and still does in its others.
So one member on another branch puts a validator on the `brink`, and a split makes it `unknown`. A member speaks only of itself, so f liars gain nothing.

**Cost.** It shows after one to two epochs, and ends with the committee's next decided attestation outside an epoch's first slot. In a split, the members on the right branch are not ready either.
If each fellow of a sound committee is in some disputed one too, the pool doubts the member there as well.

**Tests.** `TestMembersOnAnotherBranchAreNotShownToSign`, `TestOneMemberOnAnotherBranchIsNotCountedOnUntilItIsBack` and a row of `TestEachFaultShowsInEachView` (`internal/lab/virtual`).
`TestAMemberIsInDoubtOnlyInTheCommitteeThatDoesNotAgree` (`internal/pool/watch`), and three rows of `TestEachConcernShowsAloneAndEverywhere` (`internal/node/monitor`).

**Attacked**, by reading only. Nothing was found.
