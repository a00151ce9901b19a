# M1841: a restart went ahead although another program had the port on the new address

**Status.** Fixed. Found by a developer who read the trial of the ports. Case: restart-with-each-bad-setting.

**How it showed.** `listen` went from 127.0.0.1 to all interfaces, or to another one, where a second program had the same port. The worker stopped, and no other could listen. The same followed from `status_listen: localhost:PORT` beside `listen: 127.0.0.1:PORT`.

**Cause.** On a port that the worker holds, the trial listened on port 0, and so tried only the host. It compared the two settings as text.

**Fix.** It also reads the kernel's tables of TCP and UDP for other programs' sockets on that port, and compares resolved addresses. With no /proc it sees none.

**Cost.** None.

**Test.** `TestARestartIsRefusedForAnotherProgramsSocketOnItsOwnPort`.
