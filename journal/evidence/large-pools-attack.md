# The attack on large pools

The changes for [large pools](../decisions/large-pools.md) were read against the code that they replaced. Five bugs were found, and none slashes.
Each has a test that failed before its fix.

| | What went wrong | Fix | Test |
|---|---|---|---|
| 330 | With over 8,192 jobs, a command signs deposits as jobs end. A refresh after an interrupted `pool create` finishes each key and then reshares it, and so wrote **each deposit twice** | Only a validator's last job counts | `TestKeysThatOneCommandFinishesAndResharesGetOneDepositEach` |
| 331 | One flipped bit in `cluster.json.index` passed for validators that the file lacks. With an old store and silent members, the next command **dropped their certificates** | The index ends with a hash of itself | `TestADamagedIndexDropsNoCertificateThatOnlyTheFileHas` |
| 332 | Members began handovers that others could not finish in the epoch: see below | They go by their measured waits | `TestNoHandoverBeginsThatSlowMembersCouldNotFinishInItsEpoch` |
| 333 | A command called handovers overdue after a fixed number of epochs, while the members were working through them | It waits while others are handed over | `TestACommandWaitsForAsLongAsHandoversKeepComing` |
| 334 | A peer from an old disk has too few counts for a summary. A large operator waited two minutes for one, and only then sent its counts | Such a peer says so | `TestAPeerFromAnOldDiskGetsTheCountsWithNoWait` |

## Misses at mass handovers

[On real machines](vault-power-cuts.md#the-second-run), 79 duties were missed. The logs have 1,200 switches of the last two refreshes, in epochs of 4 s:

| In the first epoch with a handover | Switches | When the first member signed |
|---|---|---|
| Three members signed with 0.3 s or more left | 950 | 664 of them in the epoch's first half |
| The third signed later, so a certificate could come after the next epoch's plan | 107 | in the last second |
| Only two signed, which stops the key for an epoch | 46 | in the last second |
| Only one signed | 97 | in the last second |

The margin allows each member one tick to judge, here 125 ms. With a backlog, members were up to a second apart.

| Option | Against it |
|---|---|
| A larger margin for every member | Members measure differently, so one would store a limit that another refuses to follow |
| With many keys, lead only in the epoch's first half | It halves what a healthy epoch can do |
| **Lead only while three measured waits fit, or in the first half; follow as before** | The first batch after two quiet epochs has no measurement |

`pool refresh --all` of 600 keys beside `devnet run`, with the scenario of those cuts at 36 slots and no cut. Eight operators were pinned in pairs to four cores, which the chain and the command shared:

| | Duties missed, of 10,836 | The command took |
|---|---|---|
| Before, two runs | 72 and 126 | 39 and 41 s |
| After, three runs | 0, 0 and 0 | 49, 43 and 43 s |

## Read, with nothing found

The packing of pages, the index of fingerprints on branches, and the refold after a damaged page. Snapshots from another branch, operator or file of pages.
The start check's ended and halted keys, and the check for a second pool. The glance and the census. The memos of `Key.Signed` and of the command's proofs. The DKG's checks on demand. The codec's short cuts.
These were only read: no new test tries them.

## Doubts that no test shows

- A stored verdict on a proof names no genesis time. If a test network's operator confirmed a second one, under which another mandate is open, the verdict would outlive its statement.
- A holder of a share that a takeover has dropped, of a key that is not halted, no longer follows that key's switches by calls. It still asks its linked peers.
- Whoever can write the pool's folder and has the hot key can forge the command's snapshot, as before. A folder that is only read takes a snapshot under any key.
