# M1840: an upgrade's restart cannot see a vault with no password, nor flags with no /proc

**Status.** Retired with v0.3.0, from which nobody upgrades to this release. A worker of v0.3.1 checks its vault, its flags and its keeper by itself, and this release refuses no flag that v0.3.1 takes. It does not look for a lost definition. So the new program now refuses a stored log that has none, which takes no password.

**Found by.** The developer of [M1541](M1541.md), as what that fix leaves.

**How it shows.** A worker of v0.3.0 has a damaged vault, or has lost a share's definition. `splitkey restart` has no password file, or is v0.3.0's own. It goes ahead, and the next worker does not start, or does not sign. With no /proc, the same follows from a flag that only the new program refuses.

**Cause.** Only the keeper has the password, and v0.3.0 gives it to its worker alone. That worker checks no file, and tells nobody its flags. A worker of this release checks all of it by itself.

**What was tried.** The new program now checks itself when the old worker asks for its version: [M1842](M1842.md). It has the worker's environment there, but neither the keeper's line, which is closed on exec, nor the flags. It does not open the vault even with a password file: v0.3.0 allows ten seconds, the nodes may take five, and a timeout would refuse a sound upgrade.
To refuse each restart that has no password file would close the rest on Linux. It was not built, since v0.3.0's manual says that a restart takes no password. That manual begins an upgrade with `splitkey backup`, which opens the vault.

**Tests.** `TestAnUpgradeWithNoPasswordIsRefusedOnceADefinitionIsGone`. The two marked tests had a worker that checks nothing, and are gone.
