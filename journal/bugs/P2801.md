# P2801: a peer that was late once can hold up an upgrade's wave for many epochs

**Status.** Fixed. v0.3.1 and v0.4.0 have it.

**Found by.** [An upgrade of 600 operators](../evidence/tenfold-on-one-machine.md).

**How it shows.** `status --can-stop` names a healthy peer as failing. One operator so heard yes almost four epochs after the rest of its wave.

**Cause.** Only a collector sees a slow disk. So a peer that was late counts as prompt again only in a duty that we collect. Two operators that share one validator may have no such duty for many epochs.

**Fix.** An operator holds one late partial against a peer for two epochs, if that peer votes promptly and we collect nothing of its meanwhile. A disk that stays slow shows in the peer's own profile: after two such slots it is not sound, and `--can-stop` counts on no such peer. What a pool is told of the peer is unchanged, so auto-replace is too. Collectors that take turns were the rival. They change whom members send to, and were not built.

**Cost.** A liar that votes, withholds its partials and calls itself sound is counted on again after two epochs, until we next collect. Before, that took up to 32.

**Test.** `TestAPeerThatWasLateOnceIsPromptAgainWithinThreeEpochs`, which was marked as expected to fail.
