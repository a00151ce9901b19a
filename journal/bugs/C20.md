# C20: A relay can have a caller verify forged acceptances without end

**Status.** Fixed.

**How it showed.** While a dial was open, each forged acceptance cost a signature check. A line brings up to 32,768 messages a second. Breaks P66 of [the promises](../evidence/promises.md).

**Cause.** Openings had an allowance, and acceptances had none.

**Fix.** Acceptances have the same: 16 at once and 4 a second, for each relay and key.

**Cost.** None. An honest callee accepts no more than that.

**Tests.** `TestForgedAcceptancesUseUpOnlyTheirRelaysAllowance` (`internal/base/tunnel`).

**Attacked.** By reading, which found nothing. With a line of the fix taken out, its test fails.
