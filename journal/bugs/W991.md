# W991: without finality, an operator that imported its own export stopped attesting, although the import said that it forbade nothing

**Status.** Fixed.

Case: own-history-stops-attesting

**Found by.** An outside tester.

**How it showed.** The chain's source was 1015, and the export's was 1018. `splitkey slashing import` asked nothing. The operator then refused every attestation as slashable.

**Cause.** The command compared the history with `recovery.WorstCase`, whose source is always the last epoch, and never with the node's source.

**Fix.** While the chain does not justify each epoch, the import asks first if a source lies above that of a vote now. Its answer names the source too. The source itself must hold once imported: nothing tells an export's worst case from a vote on another branch.

**Cost.** One more request. Such an import takes a person, or `--yes`.

**Test.** `TestWithoutFinalityAnOwnExportIsImportedOnlyIfConfirmed`. It replaces a test that put the history in force without the command, and so demanded votes that the history makes slashable.
