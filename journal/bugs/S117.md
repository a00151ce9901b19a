# S117: a certificate that only the store had was given out beside another branch

**Status.** Fixed. **Found by** a tester who attacked [S96](S96.md) and [S100](S100.md), with real processes.

**How it showed.** An import's members died just before they got its certificate. Another copy of the pool took over, and imported the key to others. While those were away, `pool resume` said "Finished 1 validator", and the key had two committees. Both the folder and the guardian had the takeover's note. Breaks P1.

**Cause.** Both fixes looked only at jobs with no certificate. But it is the members' copies that put a sharing in service.

**Fix.** A job is held in the same way unless a threshold of the members show the certificate, and none shows that it lacks it (`mayLackCommit`). It only refuses more.

**Cost.** Beside such a takeover, a member that missed a certificate gets it from a command only with the same evidence as a new sharing.

**Tests.** `TestNoStoredCertificateIsGivenOutBesideAnotherBranch` (`internal/pool/coordinator`).

**Attacked**, with real processes. The first case was refused, with one takeover and with two. But members that were paused as `pool import` began, and went on after its timeout, got the certificate and attested: a silent member counted as having it.
Two testers got a validator slashed that way. A silent member now counts as lacking it; both of their cases are refused, and the test has that step.
**Attacked** again after that, with real processes: pauses of 3.5, 6.5 and 9.5 s, with one takeover and with two. Each import was refused, and nothing was slashable.
