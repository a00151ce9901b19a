# W88: an operator stays ready, although its beacon node lets it sign or land no vote

**Status.** Fixed. It was what remained of [W63](W63.md).

**Found by** a tester of the connections, with real processes behind a proxy.

**How it showed.** The node was up and in sync, and failed on one path for six epochs. It gave no attestation data, or accepted no attestation, or listed no attesters. `/readyz` answered 200.
With the last two at all four members no vote landed, and `pool status` said "6 of 6 validators can sign".
Breaks P55, P59 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** A miss for want of data ended the run of misses that `nothing_signed` counts, as if `no_beacon_node` always showed it. `duties_unknown` does show it, but not in an epoch's first slot.
A vote that we had signed ended the run too, even if the node refused it. And with an empty list there was no duty to miss.

**Fix.** A miss for want of data counts, unless the node is down or syncing. Refused submissions have a run of their own, which only an accepted one ends. Both raise `nothing_signed`, so the pool no longer counts on the member.
Validators that a list leaves out were looked up already, for their indices. One that the registry has as `active_ongoing` now raises `duties_unknown` in its second such epoch in a row. That is a halt if the list is empty.

**Cost.** After the node is mended, `nothing_signed` lasts until the committee's next attestation, or the next that we collect. A member whose node accepts nothing is not ready, even while another collector delivers.

**Limits.** A refusal shows only once we have collected in two epochs. An omission shows only after a whole epoch: a first try, which raised it at once, failed `TestEachFaultShowsInEachView`, whose chain lists no duty beyond the run's last slot.
A node that also denies that the validator is active is believed. `splitkey status` prints `nothing_signed`, but its exit code goes by the stopped validators alone.

**Tests.** `TestAnOperatorThatLandsNothingIsNotReady`, and three rows of `TestEachConcernShowsAloneAndEverywhere`.

**Attacked**, with real processes behind a proxy, and held. In 17 cases, with one validator or six, the node hung, reset, refused, was slow, sent HTML, or left out one attester or all. The operator was not ready in each, and was ready again within two epochs of the mending. Validators that were pending, had no deposit or had exited raised no problem.
