# W33: Members whose nodes follow another branch are "ready", and the pool says "can sign"

**Status.** Open. It is what remains of [W7](W7.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** The nodes of two members of four had new blocks, and another target. Nothing landed for four epochs, `/readyz` answered 200, and the pool said "16 of 16 validators can sign, but something needs a look", with all 16 safe.
Breaks P55, P59 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** A node is judged by the age of its head alone. The members take part in each round, so none is absent, and `duty_missed` is a warning, which a pool is not told.

**Lead.** Nobody can tell which branch is right, so name none. Make a whole epoch of `no_agreement` a problem, and let the pool count a validator as `unknown` when over f members say so. No fix was tried.

**Tests.** Marked as expected to fail: `TestMembersOnAnotherBranchAreNotShownToSign` (`internal/lab/virtual`).
