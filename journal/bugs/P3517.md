# P3517: members whose clocks were behind submitted after the deadline

**Status.** Fixed.

**Found by** an outside tester (a model). Case: clock-behind-signs-late.

**How it showed.** With clocks 450 ms behind, and nodes that answered just after the deadline, attestations came 70 to 188 ms late.

**Cause.** Each signature was held against our own wall clock alone.

**Fix.** A partial or a signature leaves only while the deadline is ahead by our clock, and by the nodes' if all of those are later.

**Cost.** A member whose nodes' clocks are all ahead loses as much of each window, half a second at most.

**Tests.** `TestMembersWhoseClocksAreBehindSubmitNothingLate`.
