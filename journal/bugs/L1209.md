# L1209: `consolidate --all` ended the only target for Izar

**Status.** Fixed. Found by a tester. Case: consolidate-all-into-a-source.

**How it showed.** All validators went into a source. Its target had left, so the fork exited all 96 ETH.

**Cause.** With `--all`, the validator after `--into` counted as leaving, so its registration held no target back.

**Fix.** That registration stays.

**Test.** `TestAConsolidationOfAllIntoASourceDoesNotEndItsTarget`.
