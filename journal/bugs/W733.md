# W733: a repeated `join` dropped corrected flags in silence

**Status.** Fixed. Found by an outside tester. Case: join-drops-corrected-flags.

**How it showed.** The pool got the first try's label, and config.yaml had no execution node.

**Cause.** In a folder with a vault, `join` compared only four flags.

**Fix.** It refuses every flag that differs from the record or from the settings, and says how to change them.

**Cost.** A `join` of a second pool can no longer override a setting for that one run.

**Test.** `TestARepeatedJoinDropsNoFlagAndFinishesAKilledOne`.
