# C3402: a move stopped a key if one member could not dial another

**Status.** Fixed. Case: one-way-firewall-stops-a-moved-key.

**Found by** an outside tester (a model).

**How it showed.** A firewall kept one member from dialling a second, and the leaver's execution node was down. The first never heard that the switch was final, and the others handed over without it.

**Cause.** Members ask each other by calls, and a call used only the callee's addresses and the forwarders.

**Fix.** After a quarter of a slot, a short call to a linked peer also goes through a tunnel over the fellows' links, as a detour does. v0.4.0 already takes such a call, so no frame is new. Tables and probes stay off the links.

**What is left.** The tunnel needs a third operator with direct links to both ends.

**Cost.** A call that takes over a quarter of a slot to connect makes a second handshake.

**Test.** `TestAHandoverEndsBesideOneFault`, and half of the runs of `TestDrawnHandoversEnd`.
