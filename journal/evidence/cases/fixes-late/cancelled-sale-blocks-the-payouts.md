# A sale that is called off makes the payouts fail

**Promise.** docs/accounts.md, "Whose a fee recipient is": an account that a validator has had under one customer is that customer's. Minor: the payouts fail, and charge nobody wrongly.

**How it shows.** Only this release is used, and nothing is backdated. A validator is sold, and its buyer later changes its fee recipient. A second sale is entered for a far epoch, and called off. The payouts, which worked before, now say falsely that the seller has had the buyer's new account. `--customers-account ADDRESS=buyer` is then needed in every run.

**Did a fix bring it?** Yes: f7e46dd3. d9c4c293 passes.

**Cause.** `replacedIn` (internal/pool/accounts/owners.go) takes `Changed` for the time at which the last term was entered. To drop a future term moves `Changed` too.
