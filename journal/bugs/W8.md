# W8: The pool says "can sign" or "safe" where that is false

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The pool says "can sign" or "safe" where that is false: for a validator whose index no member knows, and for all seats of an absent member that lacks one share (since 4a250fb8). Breaks P59 of [the promises](../evidence/promises.md).

**Cause.** `SeatOf` has no such state; `lacksShare` in `watch.findTrouble`.

**Fix.** A member says that it knows no index. The pool counts that as `no_index` if its own node shows the validator active since an earlier epoch. The operator warns with `index_unknown` while its look-ups fail.
A member also names the peers that have failed every attestation for a whole epoch. One missing share cannot explain that, so such a peer is `absent`, and the page does not flap.

**Cost.** `Holding` has the optional field 103, and `Condition` 100. The absence of a member that lacks a share shows after up to two epochs. A pool that cannot read the chain does not judge indices, and its verdict is then `unknown` already.

**Tests.** `TestScriptAValidatorWhoseIndexNoMemberKnowsIsNotShownToSign`, `TestOneMissingShareDoesNotHideAnAbsenceFromEverySeat` (`e2e`), `TestAValidatorThatIsNotOnTheChainNeedsNoIndex` (`internal/pool/watch`).

**Attacked**, by reading only. No false alarm was found: `no_index` waits for an epoch after the activation or the move, and one attestation that a member does ends its streak. The mender reads neither.
That also means that a member which lacks a share and fails only now and then is never `absent`, and its other seats count as safe. The pool warns of its `no_share` meanwhile, so it never says that all is well. That became [W36](W36.md).
