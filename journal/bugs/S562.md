# S562: a TPM proved a disk that lacked a twin's plans

**Status.** Fixed.

**Found by.** A review of the keeper, and an outside tester.

**How it showed.** A copy of the folder on the same machine shares the TPM's cell. The one that stopped last stamped it, although its disk lacked the other's plans. One that stopped first left a stamp that the other never blanked. In an emulated run the TPM proved both starts; nobody was slashed.

**Cause.** A twin took only the keeper's stamp. And a process believed that the cell still held what it had last seen there.

**Fix.** A twin blanks the TPM too, and it takes no stamp until the next start. The cell is read before each use, and contents that we did not write count as a twin.

**Cost.** One read of the TPM before each commit of plans, not measured on hardware. A TPM that fails while the chain finalises is now noticed at the next plan, and not at the next write.

**Test.** `TestATPMProvesNoDiskThatLacksATwinsPlan`, `TestATwinsStampInTheTPMEndsTheKeepersToo`, and the model's control `twinKeepsTPM`.
