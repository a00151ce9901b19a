# C3403: a member that held up the move of a leanXMSS key could not be replaced

**Status.** Fixed. Case: dead-newcomer-cannot-be-replaced.

**Found by** an outside tester (a model).

**How it showed.** The newcomer died after the dealing. `pool replace` for it waited for the handover that it held up, in every try over 40 epochs.

**Cause.** The wait had no way out but an unlinked leaver. With that mended, the command still waited three epochs for the dead newcomer's part, and then failed before its second pass.

**Fix.** `pool replace` first retires its operator. Nobody waits for a retired newcomer, the command included. A newcomer does without the word of a retired member that stays, and so can prove its part.

**Cost.** Between the two moves three members sign, with no slack. A coin key on one member's word is unconfirmed, as it is when duties wait.

**Test.** `TestAHandoverEndsBesideOneFault`, `TestANewcomerDoesWithoutARetiredMember`, and two controls in `model/waiting`.
