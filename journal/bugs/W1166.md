# W1166: the lost leanXMSS key of an exited validator kept `--can-stop` at no

**Status.** Fixed. Found by an outside tester. Case: abandoned-key-forbids-every-stop.

**How it showed.** A key was lost, and Izar exited its validator as a source. Long afterwards, each member still warned of the key, and told its peers that it was not sound.

**Cause.** The status listed the troubles of every key in the vault.

**Fix.** It leaves out those of validators that the beacon node shows as exited. The operator reads that every 32 slots already.

**Cost.** None.

**Test.** `TestTheLostIzarKeyOfAnExitedValidatorTroublesNobody`.
