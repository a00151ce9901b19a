# W763: a handover with all members silent was booked as on time

**Status.** Fixed. Found by a developer. Case: K7.

**How it showed.** By reading.

**Cause.** `Key.begun` took no claims of no answers for agreement.

**Fix.** The tenure is marked as guessed, and its epochs wait.

**Cost.** No epoch is booked meanwhile. Drafts go on, so none is lost.

**Test.** `TestAHandoverThatNobodyShowsIsAGapAndNoGuess`.
