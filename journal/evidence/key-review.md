# The review of ceremonies and authority

A reviewer who had written none of it attacked the ceremony as up to f members, a pool, another pool, a thief of either key, and a stranger. Each finding came with a test
that failed; they are now `internal/pool/attack_test.go`, `internal/ceremony/rushing_test.go` and `internal/mesh/stranger_test.go`. It found no way to a slashable pair or to
a threshold of shares. It found many ways to make a validator useless. We had thought hard about secrets, and too little about the pool key as an attacker's tool.

| | Finding | Fix |
|---|---|---|
| high | Liars that deal last can choose their own final shares. Two equal ones made the honest members drop the validator after its deposit; a zero one made `verify` reject the whole file | Both are accepted. They harm nobody, and to refuse them would give an unnamed liar a veto |
| high | The pool key alone sealed a first certificate with any floor: a key that never signs, or an import without its history | A new key has no floor. An import's floor is proved by the whole key |
| high | One missed call left an honest member with no share, and the command reported success. Any one holder could then veto even the exit. A stranger could cause that call | A second attempt; a refusal unless `--without`; an allowance of handshakes for each host |
| high | 1.5 MiB of `{},{},` took 1.5 GiB to decode | Requests are 4 MiB at most, counted before they are decoded, and refused if they are too dense; four connections a pool |
| high | Another pool's made-up members outvoted an operator's clock | Each pool votes apart |
| high | Another pool took a real operator's id for good, at a third operator | **Partly.** The id is freed once nothing names it, and the clash counts as that operator's fault. While that pool keeps a seat, it stays. The cure is links by identity, not by a 32-bit id |
| medium | With an old book, `refresh` gave an evicted operator a share again; a half-done handover could never be finished; a deposit was written twice | Members keep the heir that they released to, and every command first asks them what is new. Doubtful deposits get a file that says so |
| medium | An heir planted in the book was sealed by the next command | The guardian signs an heir when it is made, and members check that |
| medium | Many keys under one ticket took one seat of capacity | A ticket has one key, and eight pending attempts at most |
| low | A second import dropped its newer history; a dead entry could not be discarded; an honest dealer could be made to deal twice; a liar's ceiling cost an epoch's blocks; an answer's box had no fixed size; id 0 | All mended; dealing twice only within one run of the process |

One finding was withdrawn: that steps out of order disclose an appeal's key, and with it the whole validator key. The attack fails, but only because `Receive` happened to
overwrite that key, and no test would have noticed a change. Both the comment and the test are there now.

## The second look

Another reviewer checked those fixes, and the command line. It found 16 more (`internal/pool/restore_test.go`), and that half of our fixes were only half done. Most had one cause: we had
mended each way in which an old *book* does harm, one by one. An operator treats every start as a rollback; the pool did not. Now every command begins with a census.

| | Finding | Fix |
|---|---|---|
| high | With an old book, `import` gave a key to a second committee, which could have been **slashed**. `discard` forgot a funded validator, and an idle command overwrote a newer cluster file | The census: each operator lists the pool's validators, and the pool adopts what it lacks, from them and from its cluster file |
| high | The pool signed whatever record a threshold returned. A committee with over f liars could so destroy *another* committee's validator, or redirect the stake | The record is held against what was asked |
| high | A thief's key passed for an import, after which the staker would destroy the real one | An import's ticket must come from its key |
| medium | An evicted operator was seated again, by an old book or an earlier plan; `refresh` claimed a success that was another command's; members confirmed a floor that they ignored; padding beat the limit on decoding; an edited book went unnoticed; `verify` read `PUBKEY` as `pubkey`, and so passed a file that pays a thief | All mended. The book is signed |

A deposit whose certificate came from an earlier command cannot be told from one that was sent before a restore, so it gets a warning and no more.

## The third look

A third reviewer attacked the census, and found 10 more (`internal/pool/census_test.go`), and that no test guarded the census at all: ours restored the book, but left the new cluster file beside it.

| | Finding | Fix |
|---|---|---|
| high | Two more ways to **two committees** for an imported key: the census missed pending shares; and our fix for a dead entry let `discard` forget a live one on the word of a liar and an old disk | Operators list pending shares, and drop them before the census that counts. A certified import is never forgotten, only dealt again to the same members |
| high | A thief's *new* key under an import's ticket passed for the import | An import's ticket is marked, and no other may have the mark |
| medium | An old book missed newer generations and refitted plans; a forged first certificate hid a real one; one liar could list for 11 minutes; graffiti in Latin-1 broke the book's signature | All mended |

## The fourth look

It asked only whether a key can be doubled or lost, or a deposit sent twice, and found ten ways (`internal/pool/twice_test.go`). Five more gave an imported key two committees: a second dealing
forgot the first certificate before it had succeeded; retired operators were not asked; an honest list was cut short by an old card's capacity; a second dealing revived a dead committee;
and members' backups bring dropped shares back. **That last one is not mended**: it takes a restored pool, two restored members and a liar, and [safety.md](../docs/safety.md) lists it.

We had been closing these one at a time, and each time the census failed *open*: whoever was not heard counted as holding nothing. Now an import refuses if two operators were not heard out, and
takes a person's word to go on, as `vouch` does. The reviewer also left a test of random histories (commands, cut connections, restored folders, a liar, an operator down), which we should have written first.
After the fixes 1,000 histories passed.

Four looks found some fifty faults, and each round of fixes opened some. None was in the cryptography, and most of the later ones were in the pool's recovery from an old folder. The last round was read once more, for plain mistakes only:
one lying operator can block the *second* dealing of an import whose shares were lost, which fails safe and is left.

**Left.** A thief of the pool key can block a newcomer for one validator by finishing a ceremony under its ticket. The census does not name the operators that were silent. A committee with over f liars can claim another validator's public key as its new one. That key is unharmed, but the cluster file then fails `verify`. A peer can ask for certificates as fast as its link's budget allows. The status asks the last generation's former members again, but not earlier ones that have confirmed, nor
the newcomer of an abandoned attempt. No command drops a pool's seats.
