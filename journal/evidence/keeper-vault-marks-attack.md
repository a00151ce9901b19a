# An attack on the keeper, the appending vault and proven marks

A model that wrote none of this code read it, and tested what it suspected. Each test below failed before its mend.
The tests of S310 to S314 show the false proof or the second worker. None goes on to a slashing, which also takes a liar and a misleading node.

| Bug | What went wrong | Mend | Test |
|---|---|---|---|
| S310 | A keeper with no worker saw neither slewing nor several small steps. A time service could put a resumed snapshot's clock right unseen, and the next worker was proven | Gains add up, less a healthy drift | `TestTheKeeperForgetsAtEachSignOfASnapshot` |
| S311 | After a folder was replaced, its old keeper started workers there with no lock. Each rewrites the store as it opens, so the rightful process would go on syncing to a file with no name | The keeper ends | `TestAKeeperStartsNoWorkerInAFolderThatWasReplaced` |
| S312 | A store with no plan had one digest for all operators. So a keeper that had run a seatless operator proved the empty store of any other | The digest begins with a hash of the operator's key | `TestAStampProvesNoOtherOperatorsStore` |
| S313 | An old image started with all its clocks behind, and a stop put that doubt epoch in the TPM. With the clock right again, the old disk was proven | The TPM takes a new doubt epoch only after an agreed vote | `TestAStopUnderAWrongClockProvesNoOldDisk` |
| S314 | The keeper kept its stamp through a twin that the status had named | It forgets at `runs_twice` | `TestAKeeperProvesNoStartAfterATwinHasRun` |
| L315 | After a kill between a rewrite's rename and the folder's sync, no later append synced the name. A power cut then took back every change confirmed since | The first use syncs file and name | `TestWhatIsConfirmedAfterAKillSurvivesAPowerCut` |
| L316 | After a failed fsync and a restart on a disk that still failed, a change in the kernel's cache alone counted as stored | No update succeeds until the last save is finished | `TestNothingIsConfirmedWhileTheLastSaveCannotBeFinished` |
| W317 | A backup between an erasure's two steps kept the erased shares, and counted as the newest | A backup is sealed anew from the contents | `TestABackupInTheMiddleOfAnErasureHasNoErasedShare` |

The members of S310, S313 and S314 count as Byzantine by the promises' letter. But before the keeper, their next start made them safe.

## What held

- **Changes in place.** A scratch build hashed the vault's contents before and after each update's callback. In 92,074 such checks no stored state had changed.
  Those were the tests of the key manager and its neighbours, and the first eight minutes of `pool/coordinator` and `lab/virtual`.
- **Real processes.** A pool that 943b0e31 had made was upgraded one by one, migrated and refreshed. One member was then restored from its new backup, and attested with another dead.
  SIGHUP and SIGTERM to either process, a second signal, SIGTERM to both in the first 0.4 s, and Ctrl-C at the password did as documented.
- **The TPM's figure.** After the mends, `spell.yaml` with `tpm_share: 1` again landed all 13,495 possible duties on swtpm, in one run.
- **By reading only.** No report or confirmation leaves before its plan is stamped and synced. A hanging write cannot overtake a later one in one process's TPM. The vault's nonces are random, so a restore repeats none.
- **Marks, by reading only.** A sighting covers the network, the kind and a value with its slot, so it can be replayed only to another committee in that slot, where it is true too.
  Only a value at first hand is sighted. A marker's release needs the decider's own waiver, or evidence that f + 1 honest markers rule out.

## What is left

- A worker that hangs while the operator runs elsewhere is proven when it wakes, unless over f peers see both processes. Before the keeper, that stall was a safe start.
- A TPM keeps its stamp through a twin on the same machine.
- While a new worker waits for its first beacon node, one lying peer can spoil the keeper's proof.
- The vault's changes are not chained by hashes. A tool that spliced two forks of one restored file, page by page, could go unnoticed.
- No real snapshot was resumed, and no clock was really slewed. systemd and a hardware TPM were not run.
