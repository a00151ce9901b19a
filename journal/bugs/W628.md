# W628: after a reorg, `pool policy` denied a policy that it had put in force

**Status.** Fixed.

Case: policy-in-force-is-called-void

**Found by.** An outside tester.

**How it showed.** A reorg made the first record too late. The second became final, and the command failed with the first one's error.

**Cause.** The void record stayed among those that must become final.

**Fix.** A new draft takes the last draft's void records off that list.

**Cost.** None.

**Test.** `TestAPolicyThatIsDraftedAgainAfterAReorgSucceeds`, in `pool/coordinator`.
