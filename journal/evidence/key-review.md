# The review of DKGs and authority

**2027-01-05 · commit 9c92ac1 · the findings hold, but [pool-log](../decisions/pool-log.md) has replaced the registry and the inventory, and so the fixes to those. One other fix was lost for a time: see [the last section](#are-they-still-fixed)**

**Result:** Four reviews found some fifty faults, none in the cryptography. The worst let a pool that was restored from a backup give one imported key to two committees, and one way to do that remained until the pool's log.

A reviewer who had written none of it attacked the DKG in these roles: up to f members, the pool, another pool, a thief of the pool key or of the guardian, and a stranger. Each finding came with a test
that failed; they are now `internal/pool/coordinator/byzantine_test.go`, `internal/keys/dkg/rushing_test.go` and `internal/base/p2p/stranger_test.go`. The reviewer found no way to a slashable pair or to
a threshold of shares. There were many ways to make a validator useless. We had thought hard about secrets, and too little about the pool key as an attacker's tool.

The *registry* is the pool's own list of its operators and validators, and an *old registry* is one restored from a backup. A *ticket* names one planned validator, and is the same in every session that tries to make it.

| | Finding | Fix |
|---|---|---|
| high | Byzantine members that deal last can choose their own final shares. Two equal shares made the honest members drop the validator after its deposit; a zero share made `verify` reject the whole file | Both are now accepted. Such shares harm nobody, and to refuse them would give a veto to a Byzantine member that cannot be identified |
| high | The pool key alone could complete a first certificate with any low watermark, and so make a key that never signs, or an import without its history | A new key has no low watermark. An import's low watermark is proved by the whole key |
| high | One missed connection left an honest member with no share, and the command reported success. Any one holder could then veto even the exit. A stranger could cause that miss | A second session; a refusal unless `--without`; an allowance of handshakes for each host |
| high | 1.5 MiB of `{},{},` took 1.5 GiB to decode | Requests are 4 MiB at most, counted before they are decoded, and refused if they are too dense; four connections a pool. `34cffe0` lost the check of density, and [a bound on every decoder](../decisions/dense-input.md) has replaced it |
| high | Another pool's made-up members outvoted an operator's clock | Each pool votes apart |
| high | Another pool took a real operator's id for good, at a third operator | **Partly.** The id is freed once nothing names it, and the clash counts as that operator's fault. While the other pool keeps a seat there, the id stays taken. The cure is links by identity, not by a 32-bit id |
| medium | With an old registry, `refresh` gave an evicted operator a share again; a half-done handover could never be finished; a deposit was written twice | Members store the pending reshare for which they signed a handover, and every command first asks them what is new. Deposits that may have been sent get a file that says so |
| medium | A pending reshare that an attacker had planted in the registry was certified by the next command | The guardian signs a pending reshare when it is made, and members check that signature |
| medium | Many keys under one ticket took one seat of capacity | A ticket has one key, and eight pending sessions at most |
| low | A second import dropped its newer history; a failed validator could not be discarded from the registry; an honest dealer could be made to deal twice; a Byzantine member's signing limit cost an epoch's blocks; a justification's ciphertext had no fixed size; the operator id 0 was mishandled | All mended; dealing twice only within one run of the process |

One finding was withdrawn: that steps out of order disclose a complaint's private key, and with it the whole validator key. The attack fails, but only because `Receive` happened to
overwrite that key, and no test would have noticed a change. Both the comment and the test are there now.

## The second look

Another reviewer checked those fixes, and the command line. That reviewer found 16 more faults (`internal/pool/coordinator/restore_test.go`), and that half of our fixes were only half done. Most had one cause: we had
mended each way in which an old *registry* does harm, one by one. An operator treats every start as a rollback; the pool did not. Now every command begins with an *inventory*: the pool asks each operator what it holds.

| | Finding | Fix |
|---|---|---|
| high | With an old registry, `import` gave a key to a second committee, which could have been **slashed**. `discard` forgot a funded validator, and an idle command overwrote a newer cluster file | The inventory: each operator lists the pool's validators, and the pool adds to its registry what is missing, from those lists and from its cluster file |
| high | The pool signed whatever record a threshold returned. A committee with over f Byzantine members could so destroy *another* committee's validator, or redirect the stake | The pool checks the record against what it asked for |
| high | A thief's key passed for an import, after which the staker would destroy the real one | An import's ticket must come from its key |
| medium | An evicted operator was seated again, by an old registry or an earlier plan; `refresh` claimed a success that was another command's; members confirmed a low watermark that they ignored; padding beat the limit on decoding; an edited registry went unnoticed; `verify` read `PUBKEY` as `pubkey`, and so passed a file that pays a thief | All mended. The registry is signed |

A deposit whose certificate came from an earlier command cannot be told from a deposit that was sent before a restore, so the pool only warns of it.

## The third look

A third reviewer attacked the inventory, and found 10 more faults (their tests are in `internal/pool/coordinator`), and that no test guarded the inventory at all: our test restored the registry, but left the new cluster file beside it.

| | Finding | Fix |
|---|---|---|
| high | Two more ways to **two committees** for an imported key: the inventory missed pending shares; and our fix for discarding a failed validator let `discard` forget a live one on the word of a Byzantine member and an old disk | Operators list pending shares, and drop them before the inventory on which the import is decided. A certified import is never forgotten, only dealt again to the same members |
| high | A thief's *new* key under an import's ticket passed for the import | An import's ticket is marked, and no other may have the mark |
| medium | An old registry missed newer generations and plans whose members had been changed; a forged first certificate hid a real one; one Byzantine operator could draw out its list for 11 minutes; graffiti in Latin-1 broke the registry's signature | All mended |

## The fourth look

The fourth reviewer asked only whether a key can be doubled or lost, or a deposit sent twice, and found ten ways (`internal/pool/coordinator/twice_test.go`). Five of them gave an imported key two committees: a second dealing
forgot the first certificate before it had succeeded; retired operators were not asked; an honest list was cut short by the capacity in an old operator record; a second dealing revived a dead committee;
and members' backups bring dropped shares back. **That last one is not mended**: it takes a restored pool, two restored members and a Byzantine member, and [safety.md](../../docs/safety.md) lists it.

We had been closing these one at a time, and each time the inventory failed *open*: an operator that did not answer counted as holding nothing. Now an import refuses if two operators did not give their whole list, and
takes a person's word to go on, as `vouch` does. The reviewer also left a test of random histories (commands, cut connections, restored folders, a Byzantine member, an operator down), which we should have written first.
After the fixes 1,000 histories passed.

Four looks found some fifty faults, and each round of fixes opened some. None was in the cryptography, and most of the later ones were in the pool's recovery from an old folder. The last round was read once more, for plain mistakes only:
one lying operator can block the *second* dealing of an import whose shares were lost, which fails safe and is left.

**Left unfixed:**

- A thief of the pool key can keep a new member out of one validator's committee, by finishing a DKG under that validator's ticket.
- The inventory does not name the operators that were silent.
- A committee with over f Byzantine members can claim another validator's public key as its new one. That key is unharmed, but the cluster file then fails `verify`.
- A peer can ask for certificates as fast as its link's budget allows.
- `pool status` asks the last generation's former members again. It does not ask earlier members that have confirmed, nor the new member of an abandoned session.
- No command drops a pool's seats.

## Are they still fixed?

We checked again on 2027-01-05, at `9c92ac1`. This was done by a developer, and is no independent review.

**One fix was gone.** The move to CBOR had deleted the guard against dense input, while its tests went on passing: see [dense-input](../decisions/dense-input.md).

**The reviewers' tests pass**, in `pool/coordinator`, `keys/dkg` and `base/p2p`. Their files had 53 tests at `30c8510`, and have 72. Twenty names have gone, and each has a successor whose name differs only by today's words.

**Five checks had no test.** For the fixes that no test's name covers, we took the check out and ran the tests of its package and of the pool. All these checks were still in the code.

| Taken out | Before | The test that fails now |
|---|---|---|
| a request is 4 MiB at most | no test failed | `TestARequestOfOverFourMiBIsNotAwaited` |
| four connections a pool | no test failed | `TestAPoolsFifthConnectionEndsItsFirst` |
| a justification's ciphertext has one size | no test failed | `TestAPaddedJustificationIsNotPassedOn` |
| no member has the id 0; no operator record has it | no test failed, for either | `TestNoOperatorHasTheIDZero` |
| `PUBKEY` is not `pubkey` | caught | `TestAnEntryReadsTheSameToEveryReader` |

We did not take out the other fixes, so for those we know only that their tests pass. Nor did we look again at the list of what was left unfixed.
