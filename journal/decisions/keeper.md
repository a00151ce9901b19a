# A stamp off the disk proves a start

**Problem.** A disk cannot show that it is current, so every start sat out its epoch, and without finality a committee could be locked out until a person vouched ([M14](../bugs/M14.md)).

**Decision.** Keep a stamp of the plans in a parent process, for everybody, and in a TPM for those who want it. [docs/keeper.md](../../docs/operator.md#stop-and-restart) has the figures.

## Where the stamp could live

| Option | Verdict |
|---|---|
| A parent process | Taken. It assumes nothing new, but does not outlive a reboot |
| A TPM, written in every epoch | It would also cover a power cut over an edge with finality, but takes 82,000 writes a year |
| A TPM, written only without finality and at a stop | Taken |
| A token in tmpfs or the kernel's keyring | It outlives a stop. Run a copy elsewhere and come back, and the old disk looks current. The search slashes it |
| Records at other operators | Liars could help to slash, and the records are lost when all restart at once |
| A forecast of the next plan | Built twice, and not kept: see M14 |

## How the two processes talk

| Question | Options | Why |
|---|---|---|
| How does a stamp reach the keeper? | A request and an answer; **shared memory** | An epoch's first signatures share their fsync with its plans, and would have waited for a second process to be scheduled |
| How does the keeper notice its own stall? | Waking four times a second; only after SIGSTOP; **a timer of the kernel's that the worker puts off** | The budget is 0.1 ms a slot, which is about one waking. A worker that swaps or computes gets no SIGSTOP. A worker that is on time is a witness itself |
| How does it forget? | Wiping the page; **counting up an era** | A commit under way could write the old stamp back over a wiped page |
| What is the digest? | A hash of the table; **an exclusive or of keyed hashes** | The first costs the whole table at each commit. Without a key, a node that chooses plans could solve for an older digest |
| How does `restart` reach the keeper? | A socket in the folder; a signal; **through the worker's status port** | A socket's path is limited to 107 bytes, and a stale process id may be anybody's. The worker can refuse a bad program while it still signs |
| Where is the TPM named? | In the vault's head; **in the operator record** | The vault holds the record, and pools then see it with no new message. Earlier releases refuse this release's vault anyway |

## What the searches added

- The first sketch looked only at a generation's own last plan. The store has one plan for a key, so a later generation's plan hid the earlier one's, and the lowest source fell to the doubt epoch's. The control `ownGeneration` slashes.
- A proven start may not take the view of the epoch that it counts as, nor be cleared by plans for its true start epoch. Both let an old vault sign beside its successors.
- For leanXMSS, a proven start could safely own its start epoch, as long as its start slot stays the true one. The code still forbids it: a broken assumption would weaken the key for good.

## Not done

No hardware TPM has been run, so the time and the wear of its writes are not measured. The deterministic simulation has no keeper.
