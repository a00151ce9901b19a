# T6: honest former members never erased their shares

**Status.** Fixed.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** Two later newcomers joined before the first four had erased. Those four kept the whole key.

**Cause.** A newcomer knew only the members that its certificates name, so it had no link to earlier ones, and gave them no proof.

**Fix.** `Contents.Follow` adds the members of all earlier generations from the log. That also mends a newcomer's vault of v0.1.0.

**Cost.** A vault keeps the record of every earlier member of its validators.

**Tests.** `TestScriptFormerMembersEraseAfterTwoLaterNewcomers`, `TestANewcomerKnowsTheMembersOfEveryEarlierGeneration`.

**Attacked.** Read for harm that the added parties could do. They can be asked for proofs and certificates, and have no vote. Three hostile pools could still hold up an erasure: see [C10](C10.md).
