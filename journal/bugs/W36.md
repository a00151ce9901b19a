# W36: A member that lacks one share, and is there on and off, was never `absent`

**Status.** Fixed.

**How it showed.** By reading [W8](W8.md), and then in a test of the tracker. The pool counted the other seats of such a member as safe, unless it missed a whole epoch.

**Cause.** Its fellows could not say whether the missing share explained a miss.

**Fix.** A miss for a validator for which the peer attested an epoch before is named in `long_absent` at once.

**Cost.** The tracker keeps an epoch for each validator and peer. A member that has just lost a share shows as `absent` once, until its next attestation.

**Tests.** `TestAMissingShareExplainsNoAbsenceFromAnotherValidator`.

**Attacked.** By running: without the fix, its test fails. The change was read, and nothing was found.
