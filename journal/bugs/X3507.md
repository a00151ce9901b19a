# X3507: the systemd unit hid the machine's own subnets from the guard against scans

**Status.** Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** It was not run.

**Cause.** The unit did not allow `AF_NETLINK`, by which Go lists the interfaces. So only private addresses counted as near.

**Fix.** The unit allows it.

**Cost.** Operators must install the unit again.

**Tests.** None: no test here runs systemd.
