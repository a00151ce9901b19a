# C21: One peer's false losses triple our datagrams

**Status.** Fixed.

**How it showed.** After one peer had claimed 24 losses, each frame to every other peer went out three times. Breaks P66 of [the promises](../evidence/promises.md).

**Cause.** All losses of the process were counted together, and a peer's word was enough.

**Fix.** A frame goes by the losses of its own peer, and of all others but the worst. At most 24 are remembered of one peer.

**Cost.** On a network that begins to lose, the other links send copies only once two links have lost. Two liars together can still triple the datagrams.

**Tests.** `TestOnePeersFalseLossesCostNoOtherPeerACopy` (`internal/base/datagram`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
