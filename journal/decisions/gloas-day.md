# Gloas day: eight faults from the clients' source

**Problem.** No real node has run Gloas with us. A reading of Teku 26.12.1, Nimbus 26.12.1, Prysm 7.5.0 and Grandine 3.0.0, and of what SSV, Vero and Vouch have had to mend, gave eight faults. Each was then shown on real operators behind a proxy with that habit. The simulated chain had none of the habits, so every test passed.

Of the sources, only Grandine's `validator_attestation_data` and its sync status were read again for the fixes. The tests are in `lab/virtual/gloasday_test.go`, and each failed on the code from before. The fragment's is in `eth/duty`.

| Fault | Before | After | The rule |
|---|---|---|---|
| An envelope overtakes its block, and Teku drops the blobs | two in five early; 2 of 60 payloads lost, unreported. In the test, 11 early | 0 of 12; 0 | a node gets an envelope once its answer, its events or its headers show the block |
| `#0x…` in a builder's URL | the host's name was signed | the data is | it is auth data; any other fragment is refused |
| A relay's key in that URL | no bid from there | all count, for what the chain enforces | no key is named to a node unless an active builder has it |
| Nimbus sends no `head_v2` before Gloas | polling; 4 of 8 payload votes | 8 of 8 | ask for `head` too, and use it until the stream shows a `head_v2` |
| Grandine is optimistic while it executes | CANNOT SIGN 8% of the time | never | the slot's own payload is no reason to doubt its block |
| A restarted node lacks the preferences | 16 of 24 blocks | at least 22 | keep them, and give them to each node that may have lost any |
| A hung first node, with a block delay of 1 or 1.5 s | 20 of 32 blocks | 32 | wait at most half of the time that is left |
| A policy that is final late | 40 of 44 blocks | at least 43 | a block may pay its first preferences' recipient |

## Choices

**The envelope.** Waiting in the driver's outbox for the block's batch was the obvious cure. That batch ends with the first node's success, so a spare would still get the envelope early, and one hung node would hold all others up. So the wait is for each node, in the client. While our own request for the block is open, only the node's event ends it. A node that says "already known" and never shows the block gets the envelope after 2 s at most.
"Already received" now counts for an envelope only if the node then serves it. Cost: a node that is still importing it is asked again after 800 ms.

**The relay's key.** A warning alone would leave the bids lost for a policy that was set before the fork, when no key can be checked. Dropping the key gives nothing away: gossip brings anybody's bids, and the key only decides whose unenforced payment counts. The list of builders is asked for with each auth, once in a slot, and with each block.

**The fragment.** It is stored as `#auth=`, since members on v0.3.1 would otherwise sign other data than the rest. A stored `#0x` is read as data too. With two members of each release that builder has no auth until the policy is set again; its bids were lost before as well.

**Grandine.** First try: excuse an optimistic head only if the node had named that very block as verified in this slot. The proxy still showed CANNOT SIGN at 19 of 401 looks, because a payload that comes before its block's import makes the first event optimistic already. Such a block is valid if its parent's payload is, so it is excused if its parent is the last head that the node verified in full. That takes one request for a header. The second try made that test only for events, and failed the control at 5 of 386 looks: the sync status can come before the event. Now both take the one test. The excuse ends with the slot, since the next slot's votes and block do rest on that payload.
Left as it is, in doubt: a block that comes with its payload after a parent whose payload never showed; a node that is polled and was not seen in between; and a command that has no event stream, such as `doctor` or the pool's, which may have to be run again.

**The late policy.** Keeping the old recipient for the slot, and taking only that, needs all members to agree on whether the preferences went out. Taking either needs no agreement: each member allows what it has itself signed first. A longer lead does not help in a stall of finality. Cost: for up to an epoch after members learn of a late change, a leader can choose the former recipient. The audit still calls such a block wrong, since it knows the policy at once; the accounts charge it to whoever had that address. The promise is in memory, so a member that restarts in that epoch takes only the new recipient.

**Teku and `prepare_beacon_proposer`.** It ignores that under Gloas, as Prysm does. So nothing but the preferences tells it whom to pay, and sending those again is the whole cure. M424 now names Teku too. If an operator restarts together with its node, the preferences come only with their next signing, 8 slots and 1 slot ahead.
