# T16: A pool can scan an operator's own network

**Status.** Fixed.

**How it showed.** A pool admits a made-up operator at any address, and has a real one check the link. The answer and its time told a shut port from an open one, and both from a silent address.

**Cause.** `Probe` passed on the error of the connection as soon as it had one.

**Fix.** An address at which no operator of our network says hello fails with the same words, after the time that a silent one takes.

**Cost.** `pool plan` no longer says that a connection was refused, or that another program answers. The operator's own status still does. A failed check takes 2 s by default. A hello must come within that time, as on a link's first dial.
The time of other calls told a little too: [T17](T17.md).

**Tests.** `TestAProbeTellsNothingOfAnAddressWithNoOperator` (`internal/base/relay`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
