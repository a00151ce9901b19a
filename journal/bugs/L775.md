# L775: an unquoted comma merged two customers

**Status.** Fixed. Found by an outside tester. Case: unquoted-comma-merges-customers.

**How it showed.** `Stone, Ada,` and `Stone, Ben,` both became "Stone".

**Cause.** Surplus cells passed if they were blank.

**Fix.** A row must have just the header's cells.

**Cost.** A row with a harmless comma too many is refused too.

**Test.** `TestASlipInAFileNeverMakesAnotherCustomer`.
