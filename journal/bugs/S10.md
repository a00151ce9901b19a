# S10: a member with no log, two generations behind, ignored its peers for good

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** After `serve --stop`, restored former members signed beside their successors. Eight validators were slashed.

**Cause.** With no log, a certificate counted only for the very next generation, and peers kept and sent only their newest.

**Fix.** A certificate of any later generation counts if the member's own committee has signed its handovers, so one liar can forge none. Each member keeps the last 8 certificates by which a committee of its own handed over to other members, and sends the fitting one before its newest. The rule of [S2](S2.md) then stops the share at once.
A fellow that dropped that certificate under v0.1.0, or never had it, cannot tell a member with no log. Then only the rules of a start (S1) keep that member from signing.

**Cost.** The vault has a new optional field, with one certificate for each change of members that another resharing has followed. It is too large for v0.1.0 to keep, so that release refuses such a vault.

**Tests.** `TestAMemberThatHasStoppedServingStopsOnceAPeerTellsIt`, `TestAMemberWithNoLogStopsHoweverFarItsCommitteeHasMoved`. `TestNoForgedCertificateOfAFarGenerationStopsAShare` has the liar.

**Attacked.** Read for a liar who puts true handovers into a made-up certificate. A handover names its generation, members and watermark, so each that counts shows that our generation has ended. Nothing was found.
A member whose fellows all lack the certificate signs nothing: `TestMembersThatKnowNoWitnessesSignNothing`.
