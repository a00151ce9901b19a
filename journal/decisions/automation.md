# A pool that a script runs

## The problem

Eight commands had `--json`, and no error had a code. A script that lost an answer could not tell what a repeat would do.
`pool status` failed while another command ran. Validators' own policies were set one command at a time, and nothing knew their customers.

## One result

| Option | Verdict |
|---|---|
| Wrap each command's lines of text in JSON | No: a script would still parse prose |
| A stream of events | No: most callers want one value, and would have to find the last |
| A command declares a type and returns a value, and `cli.Execute` prints it | Chosen |

A command that succeeds with no value of a declared type fails, even without `--json`. So every test that runs a command line checks that too.
A failure keeps the partial result, and adds `error`. `doctor` printed a list before, so there the error goes to the standard error.
A refused command line exits 64. The first choice was 2, which is also how a Go program crashes.

## Repeats

| Command | A repeat used to | Now |
|---|---|---|
| `pool plan`, while the plan waits | fail | names the same plan |
| `pool plan`, then `pool create` | make as many keys again | the same, unless the batch has a name |
| `pool policy 0xKEY`, `pool rule` | pay for another record; the second also closed its open moves | order nothing |
| `pool request`, after the fee has changed | write a second folder, with no warning | writes the same folder, and warns |
| `pool request consolidate`, while that is pending | fail | has nothing to write |
| `pool cancel ID`, `init`, `pool init`, `serve --stop`, `join` after its link has ended | fail | succeed, if all is as asked |
| `pool refresh`, `pool hot-key` | act again | the same, unless the command names what it replaces |

For batches we weighed three ways.

- **Guess:** take a plan like the last one for a repeat while the chain lacks those keys. A deposit waits in the queue for days, so a true second order would get the first one's
  deposits, and a script would send them twice. Spare keys cost only gas and seats.
- **Keep names in the store.** The store is a cache, and two folders may have different ones.
- **Derive the validator ids from the name.** Chosen. The log then refuses a second batch from any folder. An id's second half is a hash of its first half and the name, so a batch is
  found without its size. Whoever can guess a name can confirm it, so a name should be an order's number and not a customer.

`restart` and both vouches act anew, since each is about the present moment. `record --address` signs a later record each time, which a restored folder needs.

## Readers

A reader that never locks would be simplest. But `pool status` saves the operators' word on erasures, without which one that has left for good is warned about for ever.
So a reader takes the lock if it is free, and otherwise works on a copy of the store from one transaction. A writer waits for such a reader, and so a paused reader costs it time.
`pool log` and `pool settings list` never lock.

## The keyless snapshot

A folder with no key checked `state.cbor` against the hot key that the file itself named. Whoever could write that file could name other operators or hide a waiting mandate.

| Option | Verdict |
|---|---|
| Never use a snapshot without the key | Sound, but each command folds: 8 s at 40,000 validators, against about 1 s for a listing |
| Follow only the guardian's notices | Whether a change of guardian counts depends on the whole fold |
| Take the definition's hot key, while it has sealed every record on the chain | Chosen |

The check is made again on the chain's headers, since an old store would hide the record that replaced the key.
A pool that has migrated, has any notice, or has a stranger's record in its lane pays for the fold in each keyless command. `pool serve` pays once.

## Customers

| Where | Verdict |
|---|---|
| In the log | Each operator reads it, and the cluster file publishes it |
| A keyed hash in the log | Still shows which validators belong together, and each change takes the guardian and gas |
| In the store alone | Its errors tell people to move it away |
| A file in the folder, and a signed copy in the store | Chosen |

The two copies are merged by validator, and the later change wins. Each validator has dated terms, so that a sale leaves past income with the seller.

## Settings

One mandate had one policy, so 40,000 different fee recipients took 40,000 records. A mandate can now hold many, and they take 157, of 5.7 MB together.
A listing shows the last scheduled policy, and a cell that equals the listing is never a change. Setting every cell would have brought scheduled changes forward.
An unknown column is ignored with a note, unless it resembles a setting that the file lacks.

`go run ./bench/scale -rows log,settings`, with 40,000 validators that each get five new settings, on four cores of a busy machine. One run each, but for the last row.

| Command | Time |
|---|---|
| `settings list` | 1.1 s |
| `settings apply --dry-run` | 3.0 s |
| `settings apply` | 38 s, of which 11 s are not the wait for the chain |
| the same again | 2.1 s |
| `pool log --json`, verifying each proof; and trusting the head's verdicts | 8.5 to 9.2 s; 2.0 to 2.6 s (three alternating runs, with the same output) |
