# The fold of a pool's lane

**2027-01-08 · holds**

**Result:** A pool's state is a pure function of its lane. Searching the rules that had only been argued changed three of them.
A reader pays 0.57 ms for each switch, once, and starts from its own snapshot after that. One more record costs the same at 40,000 keys and at 400,000.

**Problem.** [The chain orders records](chain-log.md), and judges none. The witnesses had judged all that needs a clock: delays, expiries, cancellations and proofs.
Now every reader must do that alone, and reach the same verdict. There is no referee, so a build that folds differently deceives its members.

## Three rules that the search changed

Each has a control in [model/chainlog](../../model/chainlog/README.md). The first two were suspected while writing the code, and the third while writing the model.

| First draft | What goes wrong | Now |
|---|---|---|
| A switch's proof covers the lane, the key, the generation, the sharing's digest, the history and the expiry | The fold takes the members from the open mandate, and sees only a digest of the sharing. If a second mandate replaces the first, a proof from the first still counts. The generation then belongs to members who hold nothing | The proof also names the mandate. That also ends the list of spent stop proofs, and the owner's signature on a stop's mandate |
| A guardian key has an allowance of 1 MiB | Its thief spends that with 17 records, and names its own hot key. Nobody can then seal a cancellation, so the delay protects nothing | No allowance. Such a key seals only notices, of at most 4 KiB. Its flood costs what a stranger's does for each record, and a change of guardian ends it |
| The lane inherits the old log's histories, and the old log takes no mandate after its closing | A second import took no mandate there. So an old command can add a history that the lane lacks, and the next generation signs under it | A member hands over only if the watermark and the inherited history cover its own certificate |

Other ways to keep an allowance were weighed. If it starts anew with each hot key or each day, the thief spends it again at once. If only void records are charged, the thief sends valid ones.

## Smaller choices

| Question | Choice | Why not the other |
|---|---|---|
| Dealing lost shares again, and a second import | the next generation, like any switch | Several sharings and watermarks for one generation took postponed moves, ranks and last words. One switch needs none of them |
| Receipts in a certificate | only for a generated key's first sharing | The proof stands for them elsewhere. But a thief of the hot key can prove a switch with a key of its own, and `splitkey verify` would pass that key for a deposit |
| The history | a field of the certificate | With the log alone, a member that has lost its log would sign under the history |
| A cancellation before its mandate | remembered, until the guardian changes | A reorg can swap the two |
| A hot key's number | up to the block's time, or one over the present number | Records from before genesis have no time |
| A policy's lead | four epochs, where it was two | It must be final first |
| A builder's URL | judged by the draft, and not by the fold | `net/url` differs between releases of Go, and with `GODEBUG`. At first the fold called the policy's whole check |
| A key's scheme | a struct of a number and an array | It has the bytes of a number and a byte string, and stays comparable in Go |
| The old fold | kept, with its checks, on the new fold's terms | It could have trusted the witnesses and only applied effects. But it must accept exactly what earlier builds did, and `splitkey verify` uses it offline. It shrank from 5,408 lines to about 2,200 |
| Unproved histories at a migration | the closing mandate names the last epoch that counts, and the overruled keys | The old rule went by the command's clock, which a fold cannot have |

## The migration's command

The closing mandate is gone: [migration.md](migration.md) has what replaced it, and the first two rows below.

`pool migrate` has no state of its own: each run reads the old log, and does the step that is due.

| Question | Choice | Why not the other |
|---|---|---|
| Who logs the closing mandate | the earlier release | This build would have to keep the whole vote for one entry. The price: a log whose witnesses upgrade too soon cannot be closed |
| A member's word that it has handed over | a refusal from over f, and otherwise a doubt that the guardian can accept | One liar could block a migration for good |
| Dropped entries | a doubt for each key whose sharing or watermark is not back | Operators keep them for ever, and some can never come back |
| Keeping the earlier release out of the folder | a file under a name that it refuses | It calls a store of another version damaged, and a store can be deleted and fetched again |

Wrong guess: a mutex around each fetch of the old log. Virtual time stands still while a goroutine waits for one, so the test hung.

## Cost

`go test ./internal/keys/poolstate -run '^$' -bench Fold -benchtime 1x -timeout 1h`, once, on one core of an AMD EPYC that other work shared. Keys are created in records of 256.

| | 40,000 keys | 400,000 |
|---|---|---|
| records; their bodies | 314; 7.2 MB | 3,126; 72 MB |
| folding the whole lane | 22.6 s | 242 s |
| one more record | 0.33 ms | 0.35 ms |
| a snapshot | 12.7 MB, in 0.13 s | 128 MB, in 1.7 s |
| restoring it | 0.49 s | 5.3 s |
| listing one operator's seats, when it has all | 22 ms | 430 ms |

A key costs 180 bytes on the chain. Nearly all of the time is its proof: `BenchmarkVerifyAggregate` in `base/tbls` took 164 ms for 256 keys, in another run. So each refresh of 40,000 keys costs every operator about 22 s more, and a newcomer pays for all of them.

The old fold copied the map of validators for each entry. The new state is a trie that shares all but the changed paths, so a void record needs no undoing, and a reader can keep the final state beside the head's.

Not done: the proofs of one record could be checked on several cores, and Miller loops can share their squarings. Snapshots are written whole.
