# A newcomer's walk through the manual

A model that had not seen the project did this on 2027-01-08, with the README, the changelog, docs/ and the programs' output. It had also read the former manual, to compare the two.
It opened the source only after its first try at each task but the HTTP API. Everything ran as real processes on the simulated chain, from scripts with planted mistakes. Prompts at a terminal were not tried.

| Task | Result |
|---|---|
| `make build`, `make demo` | 31 s and 73 s on four cores of a busy machine. The promises held |
| Set up a pool, and invite a spare | worked as written, in 52 s |
| Import EIP-2335's scrypt keystore | worked, with `--no-history` |
| Replace an operator | worked for three validators. The imported key was still under its check |
| Restore a backup from before both | worked. The status led to `pool refresh`, and to a second import `--without` the dead member. That key then attested |
| Migrate a pool of v0.2.0, and replace a member | worked, with 66 of 66 attestations. The chain must be v0.3.0's `devnet`, since the older one has no execution API |
| Report, payouts, settings, `--json`, `--batch` | worked, with `--dir` |
| Delegate, and create over HTTP | stopped three times, and then gave valid deposits |

The three generated validators made 609 of 609 attestations through the replacement and the restore. Nothing was slashed.

## What stopped or misled

| Place | Fix |
|---|---|
| `devnet deposit` refused a key as a keystore has it, with no `0x` | it takes both |
| For an imported key with no deposit, the status said to wait a few epochs, and `pool replace` failed | the status and pool.md say that the check needs an active validator. pool.md says that it holds up a resharing |
| `pool replace Dave` advised `pool add` | it names `dave` |
| `pool replace dave erin`: nothing said who chooses the successor | pool.md |
| `init` and `join` said to back up `keys.vault`, which the manual says not to copy | they name `splitkey backup` |
| A restore into the old folder said "alice has alice already" | the message, operator.md and getting-started.md |
| The examples of accounts.md and automation.md lacked `--dir` | those pages |
| `pool delegate` refused an address that was not added first | automation.md |
| Nothing said what the file `authorization` holds | automation.md |
| The page's request failed under the page's delegation, for lack of `withdrawal_address` | automation.md |
| Operators warn of `refused a caller` while a newcomer waits for admission | explained in troubleshooting.md. The warning stays |
| v0.2.0 calls a migrated folder too old, and advises a new pool | explained in pool.md |

Left as they are: `wrong password` does not say which password file it tried; some messages say "1 validators"; `pool import` asks for a history in the flag library's words; and the demo logs `verdict=bad` before its first slot.

## Against the former manual

Every command, flag, variable, metric, make target and quoted snake-case name in v0.2.0's documents was looked for in today's, by name. Those that are gone are in the changelog, or belong to `pool takeover`.
Scenario and report fields that the pages lacked were found in the code. Fields of the witnesses' records were not followed up.

The former users' pages were read for lost limits. These came back: an address change needs one operator that stays; a failing TPM halts signing; each folder has its own account for gas; and `pool status` needs an execution node after the upgrade.
The former setup page, the tables of outcomes and findings, and the end of v0.2.0's changelog were not compared.
