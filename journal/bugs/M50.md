# M50: One leader's broken outline crashes every member

**Status.** Fixed. It came with the fix of [M12](M12.md), and was in no release.

**How it showed.** Under Gloas, a liar with `invalid_value` led a round, and an honest operator panicked. One byte was enough, under any fork. Breaks P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** For a Gloas outline that it refused, `duty.ParseValue` returned a nil pointer of that type beside its error. The proposal's timer took that for an outline, and asked for its size.

**Fix.** `ParseValue` returns no value with an error, for any kind.

**Cost.** None.

**Tests.** `TestAnOutlineThatIsCutShortCostsOnlyItsRound` (`internal/core/engine`).

**Attacked.** Only by reading, which found nothing. With the fix taken out, its test fails.
