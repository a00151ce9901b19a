# P3513: the doctor, a reload and a restart each passed what the next start refuses

**Status.** Fixed.

**Found by** outside testers (models). Cases: doctor-passes-a-refused-upgrade, reload-takes-a-node-without-proofs, reload-crashes-without-a-chain-spec, restart-ends-a-worker-for-an-older-program, crash-after-a-refused-upgrade-stops-all-pools, container-restart-fails-after-an-upgrade.

**How it showed.** The doctor passed an unmigrated pool's operator. A reload took a node with no proofs, and crashed with no chain spec. A restart ended a worker for a program that could not read its store. And one crash after a refused upgrade stopped all of an operator's pools.

**Cause.** Each had its own list of what a start needs, and two had their own copy of the log's proof.

**Fix.** The gates of an upgrade are part of the one rehearsal of a start. `execution.Client.TryProof` serves the doctor, a reload and an upgrade, and new nodes of either kind must get as far as the present ones. A successor must read each format that the worker writes. A worker that the gate refuses runs its keeper's program instead, which Linux still has. We did not start without the unmigrated pool: that converts the store, so v0.3.1 could never sign for it again. The changelog names a container's new command.

**Cost.** A reload of the beacon nodes now tries the proof too.

**Tests.** `TestAReloadKeepsTheOnlyNodesThatProveALog` and `TestNoSuccessorIsOlderThanOurFiles`. The crash, the doctor's gate and the keeper's program have only their cases' reruns.
