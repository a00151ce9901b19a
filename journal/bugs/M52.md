# M52: A slow check of a sum makes a healthy node count as failing

**Status.** Fixed. It came with the fix of [M13](M13.md), and was in no release.

**How it showed.** A node took over half a round to list a committee. It was then shown as failing, and the operator went by its spare. Any leader can cause that request. Nothing is slashable.

**Cause.** The check was asked like any question, whose silence is held against the node.

**Fix.** The check asks one node after another, and the end of its time is held against none.

**Cost.** A spare is asked only if the first node fails. So a slow first node lets the sum pass unchecked: see [M53](M53.md).

**Tests.** `TestASlowCheckOfASumIsNotHeldAgainstTheNode` (`internal/eth/beacon`).

**Attacked.** Only by reading, which found nothing. With the fix taken out, its test fails.
