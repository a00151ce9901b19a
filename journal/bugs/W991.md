# W991: without finality, an operator that imports its own export stops attesting, although the import says that it forbids nothing

**Status.** Open. Case: own-history-stops-attesting

**Found by.** An outside tester.

**How it shows.** The chain's source was 1015, and the export's was 1018. `splitkey slashing import` asked nothing. The operator then refused every attestation as slashable.

**Cause.** By reading: `confirmIfFuture` compares the history with `recovery.WorstCase`, whose source is always the last epoch, and never with the node's source.

**Fix.** Not tried. The import could ask first if a source lies above the node's, and name the source in its answer.

**Test.** `TestAnOperatorThatImportsItsOwnExportAttestsWithoutFinality`, which is expected to fail. It passes without the import. It shows the lost attestations but does not run the command, so a fix in the command alone needs a test there to replace it.
