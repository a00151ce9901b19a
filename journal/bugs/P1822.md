# P1822: two nodes could dispute who made a withheld bid that was never paid

**Status.** Fixed. A developer's lead.

**How it showed.** One node of two called such a block self-built. The epoch was a gap.

**Cause.** Each confirmation looked for a payment, and there was none.

**Fix.** The last confirmation is the bid's signature, which only a self-built bid lacks.

**Cost.** One more request for each withheld block of a disputed epoch.

**Test.** `TestABidsSignatureShowsWhetherABuilderHasMadeIt`. Izar's form of the signature has no test.
