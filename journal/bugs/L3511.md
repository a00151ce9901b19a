# L3511: the doctor passed a node that refused what the duties need

**Status.** Fixed.

**Found by** outside testers (models). Cases: doctor-tries-the-wrong-path-for-large-blocks, doctor-passes-a-node-that-shows-no-blocks.

**How it showed.** Behind a proxy with a limit on envelopes, 0 of 6 payloads landed, and the doctor said that large requests pass. A node that refused the proof's requests passed too, and the log was then unread.

**Cause.** The doctor had its own path for the large request, tried no other route by which we publish, and dropped the beacon node's error in its copy of the proof.

**Fix.** The paths have one list, which the duties and the doctor share. It posts to each what no node can decode, and the large request goes where payloads go under this fork and the next. A proxy's 502 is no route. A beacon node that fails the proof is a failure. No fork passes while a route is shut.

**Cost.** About a dozen small requests for each node.

**Tests.** `TestTheDoctorObjectsToTheRefusalOfEachRouteThatAnOperatorTakes` records a running operator's routes under Fulu, Gloas and Heze, in the plain dialect, and refuses each in turn. It found `eth_call` and the request for an envelope untried, beside the cases. Also `TestTheDoctorKnowsWhatAForkNeedsOfEachNode`.

**A tester's attack** (a model) showed that a redirect passed for the node's refusal. That is mended. A route that a proxy answers with 200, 415 or 500 still passes: the probe sends nonsense, and what each client answers to that was not tried.
