# M860: under Izar, two restarts in one period cost its remaining blocks

**Status.** Open. Found by an outside tester. Case: rolling-upgrade-loses-every-block, and K14.

**How it showed.** Two members restarted in turn, and 12 blocks in a row were lost with all four running. `make izar` landed 46 of 68 possible proposals.

**Cause.** A restored disk forgets the leaves that it has used. So a block's leaf signs only in a process that started before the leaf's period.

**Fix.** Not tried. A start that the keeper proves could keep its leaves, if the proof covered their record. That needs model/xmss and model/keeper first, since a mistake signs twice at one leaf. It would not help after a reboot with no TPM.

**Test.** `TestTwoRestartsInTurnUnderIzarLoseNoBlock`.
