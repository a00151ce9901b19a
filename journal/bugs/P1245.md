# P1245: one host's flood got other hosts' connections cut off

**Status.** Fixed.

Case: one-host-shuts-out-other-callers

**Found by.** A tester.

**How it showed.** While one host flooded `/metrics`, 23 of 75 calls of `/healthz` from another were reset. It was in no release.

**Cause.** Evicted connections counted against the whole port until their handlers ended, and a full port refused everybody.

**Fix.** A host is refused once its evicted connections take as much room as is left. So n flooding hosts leave 1/(n+1) of the spare room.

**Cost.** None. The total is bounded as before.

**Test.** `TestHostsWhoseRequestsLingerLeaveRoomForAnother`.
