# M2702: under Gloas, a block is lost if its preferences were never signed

**Status.** Open, and listed under the [known issues](../../docs/limits.md#known-issues).

**Found by.** [The last check](../evidence/last-check-duties.md), on real processes.

**How it shows.** Over f members are faulty 32, 8 and 1 slots before a proposal, and all are well in its own slot. The nodes build for their own default fee recipient, and the members refuse the block.

**Cause.** Preferences are tried only in those three slots. Prysm and Teku know a recipient from nothing else, once their last preparation from before the fork has run out.

**Why it stays.** It was traced after the last change of the product. Trying in every slot until they are signed would cure all but an outage that lasts throughout. Under Izar more tries may need more leaves.

**Cost.** That block.

**Test.** Expected to fail: `TestABlockLandsAfterAnOutageThatCostItsPreferences`. Its control, with Lighthouse's dialect, passes.
