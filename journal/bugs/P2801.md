# P2801: a peer that was late once can hold up an upgrade's wave for many epochs

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues). v0.3.1 has it too.

**Found by.** [An upgrade of 600 operators](../evidence/tenfold-on-one-machine.md).

**How it shows.** `status --can-stop` names a healthy peer as failing. One operator so heard yes almost four epochs after the rest of its wave.

**Cause.** Only a collector sees a slow disk. So a peer that was late counts as prompt again only in a duty that we collect. Two operators that share one validator may have no such duty for many epochs.

**Why it stays.** To forget a late peer after some time would let a member stop beside one whose disk is still slow. Collectors that take turns would bound the wait at two or three epochs. That changes whom members send to, also beside v0.3.1, and was not built.

**Cost.** Time. It misses no duty.

**Test.** Expected to fail: `TestAPeerThatWasLateOnceIsPromptAgainWithinThreeEpochs`.
