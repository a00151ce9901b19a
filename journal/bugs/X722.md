# X722: GET requests with bodies at the status port took an operator over 800 MiB

**Status.** Fixed. Found by an outside tester. Case: status-port-buffers-bodies.

**How it showed.** 21 requests did so within ten seconds.

**Cause.** As for [X721](X721.md).

**Fix.** As for X721. The status port takes no body at all.

**Cost.** None.

**Test.** `TestTheStatusPortAndThePoolsPortKeepToTheirLimits`.
