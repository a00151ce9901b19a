# W101: `splitkey status` exited 0 while the operator signed nothing

**Status.** Fixed. **Found by** two testers, with real processes.

**How it showed.** The status said `NOT READY`, with `nothing_signed` or `no_agreement`, and exited 0, with and without `--json`. Its help promises 1 if a validator cannot sign.

**Cause.** The exit code went only by the count of stopped validators, which goes by failing members. A committee can sign nothing while none of them fails.

**Fix.** It also exits 1 if the operator has validators, and a problem that does not pass by itself.

**Cost.** A script now also sees 1 for a problem that has stopped nothing yet, such as `few_files`. `--alive` is as it was.

**Tests.** `TestTheStatusFailsWhileNothingIsSignedThoughNoMemberFails` (`cmd/splitkey`).

**Attacked** at `222388e6`, on real processes, with and without `--json`. It exited 0 when healthy, beside one dead member and after a recovery, and 1 beside two absent members or a node that gave no votes. `nothing_signed` and `no_agreement` were only read.
