# W820: an operator whose peers were dead blamed itself

**Status.** Fixed. Found by an outside tester.

**How it showed.** Its page said "the fault is on our side", and named peers by number. It also advised checking a healthy node.

**Cause.** The page named no member for `cut_off`, and two concerns printed ids.

**Fix.** The page and the concerns name the peers, and the advice begins with them. The advice about the node is not settled: a contribution for which the node has no votes still counts as `beacon_node`. Giving it the reason of the slot's other misses changed nothing, and was dropped.

**Cost.** None.

**Test.** `TestASetbackNamesItsPeers` and `TestStatusPageNamesDeadPeersAndShowsItsAge`.
