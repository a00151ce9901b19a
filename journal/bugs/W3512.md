# W3512: the rehearsal passed operators that lacked a fork, and failed healthy ones

**Status.** Fixed.

**Found by** outside testers (models). Cases: old-execution-client-passes-for-gloas, first-node-without-the-fork-passes, wrong-default-recipient-passes-doctor, doctor-fails-healthy-nimbus-and-grandine.

**How it showed.** It passed a stack whose execution client had no next fork, one where only the fallback had it, and a wrong default recipient when the proposer was the pool's. It failed Nimbus and Grandine for having no sync messages.

**Cause.** It asked no execution node about forks, and took any node's pass. It knew only its own operator's validators, and only Teku's way to say that there is no contribution.

**Fix.** A coming fork needs the first beacon node, and the first execution node's `eth_config`. A block shows the default only if the node lists no preferences for its slot, or, where it does not say, if the proposer is not the pools'. A 400 and an empty contribution count as nothing to give.

**Cost.** An operator whose execution node refuses `eth_config` does not pass a coming fork.

**What remains.** On a private network, a node that says it has no such method gets a warning, and still passes. So does a node that answers 404 on a coming fork's ways to publish, since no real client was asked whether it has those before the fork.

**Tests.** `TestTheDoctorKnowsWhatAForkNeedsOfEachNode` and `TestABlockOfThePoolShowsNoNodesDefault`. One case of `TestTheRehearsalNamesEachCause` pinned the fallback's pass, and now wants a failure.
