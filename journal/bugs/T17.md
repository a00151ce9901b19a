# T17: A pool can time an operator's calls to learn which machines are in its network

**Status.** Open. It is what remains of [T16](T16.md), and is listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** A pool lists a made-up operator with an address in our own network first, and its own second. Our call for a line reaches the second at once if the first refuses, and 2 s later if the first is silent. The pool reads nothing that the machine says.

**Cause.** The lines and the links try a record's addresses in turn, and go on as soon as one has failed.

**Lead.** Fixed times between the addresses are not enough, since the next try also follows the end of the last. To call no private address would end it, but pools inside one network need those, so it takes a setting. No fix was tried.

**Tests.** Marked as expected to fail: `TestTheTimeOfACallTellsNothingOfTheAddressBeforeIt` (`internal/base/relay`).
