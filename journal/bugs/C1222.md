# C1222: a member with no share held up an import's check for good

**Status.** Fixed. Found by a tester. Case: shareless-member-blocks-an-import.

**How it showed.** Three members were restored from before their check, and the fourth from before the import. The key never signed again. No release has it.

**Cause.** Since [S961](S961.md), such members await every other's word. One that lacked the key gave none.

**Fix.** It answers, and that counts as having no sighting. A member with no key in common keeps no link to the others, so they ask it by a call, as the pool does.

**Cost.** A call to each unlinked member every four slots, while a check runs. Like any restored member, it may have forgotten one, which is what S961 leaves open.

**Test.** `TestAMemberThatHasLostAnImportHoldsUpNoSecondImport` and `TestAMemberThatHasLostItsOnlyKeyHoldsUpNoSecondImport`.
