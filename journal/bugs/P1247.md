# P1247: `pool apply --save` refused the list that its draft was made to extend

**Status.** Fixed.

Case: apply-refuses-its-drafts-own-list

**Found by.** A tester.

**How it showed.** With the same `--save` as the draft, it failed with `conflict`. It was in no release.

**Cause.** Any flag dropped the draft's word that the list has the order's other exits.

**Fix.** That word holds whenever the path leads to the draft's own file.

**Cost.** None.

**Test.** `TestApplyExtendsOnlyTheListThatItsDraftNames`.
