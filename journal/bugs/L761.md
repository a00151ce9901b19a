# L761: once a seat was freed, the old operator was paid for the new one's epochs

**Status.** Fixed. Found by an outside tester. Case: freed-pays-old-operator.

**How it showed.** The same epochs went to erin before `pool free`, and to dave after it.

**Cause.** A report's copy of the store had only imported keys' certificates, and the members of a freed validator show none.

**Fix.** The copy takes a validator's certificates when asked. With no proof of a handover, its epochs are a gap: see [the decision](../decisions/accounts-without-guesses.md).

**Cost.** A folder that never saw the certificate cannot book those epochs.

**Test.** `TestAReportKnowsAHandoverThatTheMembersNoLongerShow`.
