# W98: a second import dropped its `--fee-recipient` in silence

**Status.** Fixed. **Found by** a tester of the operator's tools, with real processes.

**How it showed.** It said "Imported", and the fees went on to the first import's address. Breaks P61.

**Cause.** Only a key's first mandate carries a policy, and nothing compared the flags with the log.

**Fix.** The command compares them, says which were not applied, and names `pool policy`. It does not refuse, since the second import may bring a history that keeps the key from being slashed.

**Cost.** None.

**Tests.** `TestASecondImportSaysThatItChangesNoFeeRecipient` (`cmd/splitkey`).

**Attacked**, with real processes (`6ed68d93`), by eight imports. Another fee recipient or graffiti drew the warning. A first import, the same flags and no flags drew none. By reading, `--size` and `--committee` still draw none, but the members are printed.
