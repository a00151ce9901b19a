# A newcomer's trial

**2027-01-04 · commit 81f4ee5 · holds**

**Result:** A person who had read none of the code ran the demo and both walk-throughs from the README alone, but `make test` failed for a user who is not root. The 16 stumbles below were mended, and `make test` then passed in 258 s.

The walk-throughs have tests, but those run as root, on free ports, and make no mistakes. So someone who had read none of the code tried `2a6b20b`
from the README alone: a fresh clone, a user who is not root, empty Go caches, no vectors beside it, and a 32-core machine that others were using.

## What was run

| | It printed |
|---|---|
| `make demo` | 16 s of building, 62 s in all; 325 of 325 eligible duties, `Verdict: the promises held.` The report and a status page drew well in Chromium |
| the demo again; twice at once; Ctrl-C | the same verdict; `another process is using this folder`; a stop that left no process behind |
| [operator.md](../../docs/operator.md) and [pool.md](../../docs/pool.md), pasted block by block into a terminal | the lines shown, in 146 s and 162 s |
| `make test` | **it failed**, after 246 s |
| some 70 commands, most of them wrong: a typo, the wrong order, a repeat, a wrong or exposed password, a port in use | no panic and no hang; most errors said what to do |
| the runbook's installation, without starting systemd | `systemd-analyze verify` accepted the unit, once the program was installed |
| a restore without `data/`, and then another member stopped | both validators went on attesting |
| every link between the documents | none dead |

## Stumbles

Messages are quoted as the programs printed them at the time.

| What happened | Now |
|---|---|
| `make test` panicked in the package of the links, now `internal/base/p2p`. One test makes a partition with a socket filter, and this kernel lets only root put one on a TCP socket | it skips with a message, for other users only. Root, and so CI, runs it as before |
| `make test` was silent for three minutes | it says that it will be |
| Without a C compiler: `rb_tree.go:134:18: undefined: Message` | `C compiler "gcc" not found` |
| The README asked for Go 1.26, and `go.mod` for 1.26.8 | both say 1.26.8 |
| There was no `make help` | there is |
| The README shows a status page, but neither the demo nor the walk-throughs led to one | the demo prints an address, and operator.md runs `splitkey status` |
| With port 5052 taken, as by the other walk-through, the first block waited for ever and said nothing | it prints `address already in use`. The pages name their ports and their shell, and say how to start again |
| Silent waits of up to half a minute | comments say how long, and `devnet validators --wait` says what it waits for |
| The demo spoke of *eligible*, *stressed*, *baits* and "0 looks after a kill, held against 0 partials"; the log of *heirs* (the new committee of a resharing) | plainer lines, and a table in [devnet.md](../../docs/testing.md) |
| *Card* (now operator record), *charter* (now pool definition), *seat* and *fenced* came unexplained | the walk-throughs say what they are |
| After the runbook's installation, its `splitkey doctor` found no folder, and advised "Mend that setting" | the runbook gives an alias, and the doctor says to name the folder |
| The runbook had no command for a backup, and did not say what a new `config.yaml` needs | it has both. Our first `tar` line left the archive readable by all |
| `pool create` before `serve`: "does not serve this pool", and then only "the same command tries them again" | it names `splitkey serve` |
| `pool status` with no validators: "Every member answers and holds its share" | it leaves that out |
| `serve --stop`, after being replaced: "Its validators keep running here" | "Any validators that it still has here…" |
| `devnet run` alone: "accepts 1 arg(s)". A wrong file: `this is a "operator's card"` | the usage follows; the grammar is mended |

Afterwards, at `5969fc8` and as the same user, the demo, both walk-throughs and the wrong commands ran again, and `make test` passed in 258 s while the load rose from 11 to 126.

## Left as it is

- `splitkey run > log 2>&1 &` with no password file asks for it in the log, and the shell stops the job, as it would any program that reads the terminal.
- A first start logs `fenced through slot …` too, and the log does not say when that is over. `splitkey status` does.
- `devnet audit` on an interrupted run names a missing file, and not the interruption.
- Not tried: Docker, a running systemd, another shell than bash, and two cores.
