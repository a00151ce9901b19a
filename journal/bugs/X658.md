# X658: a change of the auto-replace policy undid a rival's

**Status.** Fixed.

Case: rule-undoes-a-rival-change

**Found by.** An outside tester.

**How it showed.** `pool rule --pause` beside another folder's `pool rule --withdraw` brought the policy back, with its spares.

**Cause.** The flags were merged with the present policy once, and the same result was drafted again after the rival's mandate.

**Fix.** The merge is part of each draft. So are a new guardian's threshold, and a delegation's key and operators.

**Cost.** None.

**Test.** `TestAChangeOfTheRuleKeepsARivals`.
