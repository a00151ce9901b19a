# W8: The pool says "can sign" or "safe" where that is false

**Status.** Open. Found at `c99aaf23`, and listed under the README's [known issues](../../README.md#known-issues).

**How it showed.** The pool says "can sign" or "safe" where that is false: for a validator whose index no member knows, and for all seats of an absent member that lacks one share (since 4a250fb8). Breaks P59 of [the promises](../evidence/promises.md).

**Cause.** `SeatOf` has no such state; `lacksShare` in `watch.findTrouble`. Do not bring the page's flapping back.

**Lead.** No fix has been tried yet. Begin with the cause.

**Tests.** Marked as expected to fail: `TestScriptAValidatorWhoseIndexNoMemberKnowsIsNotShownToSign` (`e2e`, with `status-of-unindexed-validators.sh`), `TestOneMissingShareDoesNotHideAnAbsenceFromEverySeat` (`e2e`).
