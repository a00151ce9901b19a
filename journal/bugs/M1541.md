# M1541: an upgrade's restart was judged by the old worker's rules

**Status.** Fixed. Found by an outside tester, as [M1465](M1465.md); its other inputs by the developer who read that fix. Case: upgrade-restart-ends-a-healthy-worker.

**How it showed.** Beside a worker of v0.3.0, `splitkey restart` went ahead with a deadline longer than a slot, a taken port, nodes that do not answer, or a damaged or exposed vault. No worker signed afterwards.

**Cause.** The command only parsed config.yaml. All other checks were the running worker's, and v0.3.0 has few.

**Fix.** If the worker runs another program file, the command makes those checks itself first, with the worker's own functions, and opens the folder as `splitkey doctor` does.
v0.3.0 tells nobody its flags, its environment or its ports, so the command reads them in /proc. Going by config.yaml alone would refuse each operator whose beacon node is in a flag.

**Cost.** An upgrade's restart opens the vault once more, and asks the nodes, for five seconds at most. It refuses if the password file has changed since the start, or if only the worker's surroundings reach the nodes, as by its own `SSL_CERT_FILE`.

**What was left.** [M1842](M1842.md) and [M1846](M1846.md) are fixed, and [M1840](M1840.md) is open.

**Test.** `TestAnUpgradeIsCheckedByTheNewProgramsRules`.
