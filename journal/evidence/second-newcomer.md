# A second newcomer's trial

**2027-01-05 · commit b12dfa4, and 8a82d05 with the fixes · holds**

**Result:** A newcomer got four operators and a pool to attest from the release and the documents alone. But ten ordinary slips each ended `pool setup`, and lost every answer. With the fixes, the same slips cost no answer.

The walk-through's test answers by flags, and makes no slips. So somebody who had read no code typed into real terminals, with the programs of the amd64 archive.
The pool and each operator had a network namespace and a host name of their own, so `join` ran with its default name, address and capacity. The chain was `devnet chain`, with epochs of 8 s.

## Times

The keys were sent through tmux, faster than a person types. So a person's time is an estimate: about 90 s for the questions and passwords, 45 s for each `join`, and two minutes to read and to deposit.
Installing, and a real chain's queue for deposits, are not counted.

| | Slips that ended setup | By the clock, until each validator had attested | A person, estimated |
|---|---|---|---|
| before | 10 | 3 min 53 s | over 20 minutes with all ten slips; about 7 with none |
| after | 0 | under 76 s | about 9 minutes with the same slips |

`make release` took under 40 s. `make demo` took 73 s: 537 of 537 eligible duties, and `Verdict: the promises held.`

These worked at once: `status`, `doctor`, `validators`, `backup`, `pool serve` and its page in Chromium, a stop and a start, and the invitation of a fifth operator.
After a `kill -9` of one operator, the other three went on attesting, and both statuses named the dead one.

## Stumbles, and what was changed

| Stumble | Now |
|---|---|
| A name with a space, a bad URL, a node that is down, a guardian inside the folder or a host with no port ended setup, up to ten answers later | Each answer is checked at once, and asked for again. A host gets port 7536, and the question shows this machine's address |
| A short password, two that differ, or the same one for the guardian ended setup | The prompt names the length, and asks again |
| `y` to the chain spec ended setup. `Yes` to the four operators ended it too, and sent all four away | Case does not count, and a slip is asked again twice. `no` refuses at once |
| **The answer `~/usb/guardian.vault` put the guardian into a new folder called `~`.** Later commands did not find it, and `rm -r ~` is the obvious way to tidy up | `~/` means the home folder |
| **With one of four dead, the advice led to `pool replace`, then to `pool add`, and then to a wait of 72 hours.** Setup had never spoken of a spare | Setup's last step and setup.md say to invite a spare now. The refusal of `replace` names the delay |
| The warning against an exchange's address came only after the pool was made | The question has it too |
| A second `join` asked for the password only after the pool's answer, when nobody may be there | It tries the password first |
| A missing guardian file was reported after two passwords | It is reported first |
| "Check them with `splitkey verify`" took three tries | The whole command is printed |
| `splitkey status` in the wrong folder said to start an operator | It says that this is no operator's folder |
| `strconv.ParseInt`, `accepts 1 arg(s)`, `required flag(s) "address"`, and a bare `connection refused` | Plain words, the usage, a question, and what to check |
| The help did not say where to start, and `splitkey setup` suggested nothing | Both do |
| The archive had no README and no documents | It has them. Their links to the journal and the code lead nowhere there |
| The documents did not say how `join` fits the service, or that `pool status` asks for a password without `--read-only` | They do |

Setup now also refuses a guardian's file in a folder that it cannot write. The trial ran as root, so that case was tried only with a file in the place of a folder.

## Left as it was

- A pool of just four still waits 72 hours to replace a dead operator. That delay is the guard against a thief. So the trial ended at the waiting mandate, and replaced nobody.
- A wrong password for an existing vault ends the command, and is not asked for again.
- The pool's page and status say "more than f members", which only the glossary explains.
- `splitkey validators` asks for the password, and sorts by key and not by index.
- Each of the five machines confirms the chain spec of a network that is not built in.
