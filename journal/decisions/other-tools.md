# Other people's tools, restoring and shipping

2027-01-08. It holds.
Exits for Lido and StakeWise needed no new rule of signing. A backup is still a vault, with the settings inside. An operator records only the values that it knows.

**The problem.** A trial as a pool's head of infrastructure found no way to feed Lido's ejector or StakeWise, a restore that took four sources, no record of what a block paid, a program that called itself `(devel)`, and no chart.

## Exits before the deposit

Our wrong guess was that members must learn to sign something new. They already sign any index for a key whose index they do not know, if a mandate names the key. The real obstacle showed only in StakeWise's source: its oracles get a bare signature, and check it for Capella's first epoch, 194,048 on mainnet. An exit for the present epoch would have been valid on the chain, and refused by them.

| Option | Verdict |
|---|---|
| The mandate names the index | StakeWise asks again whenever the deposit contract's root changes, and waits 10 s. An offline guardian cannot keep up. It would also protect nothing: the mandate allows that key's exit anyway |
| The mandate names only the key | Chosen. Members of the last release need no upgrade |
| A whole relayer | Not built. It must hold the vault's manager key, and we have no oracle to run it against |

| What goes wrong | What follows |
|---|---|
| The index is wrong | The chain checks the signature by the key at that index, so the exit is void. The command refuses what the head state shows to be wrong. It does not predict the queue, which is the oracles' job |
| A thief has the hot key and a live mandate | It gets exits for as many indices as it likes, so it can end those keys once they are funded, after the mandate has expired. That was so before. It gets no stake, and nothing slashable. After a theft, discard keys that are not funded |

A repeat verifies each saved signature, and does not go by a file's name. We do not encrypt the files, since the ejector has a tool for that.
On the way we found that `--save ''` with `--yes` sent the exits. It is now refused.

## One backup

| Option | Verdict |
|---|---|
| A tar of the folder | It would bring back an old slashing store, and show the access keys in `config.yaml` |
| A new archive around the vault | The last release's instruction, to put the file in the place of `keys.vault`, would stop working |
| An optional field in the vault's copy | Chosen. One format, one password, and the check against replacing a later backup stays as it was |

A restore refuses a folder with `data/`: a current store beside an old vault would be proven, and could be confirmed by a person. An empty store has a stamp too, which a TPM holds if the operator wrote no plan. The restore blanks that stamp and no other, so that a trial of a backup costs the real folder no proof.

Izar's tables stay out. They are public and take gigabytes, three other members and the pool have them, and an operator fetches a missing one by itself.

A backup by v0.2.0's own program was restored beside three members of v0.2.0, four times, and then one of those was killed. Both runs that waited 15 s before the kill went on attesting.
Both that killed at once landed no more. They had no execution node, so the restored member could pass its start check only in an epoch that all three others planned. That is the rule for any old disk, and the status said so.

## A proposal's value

| Option | Verdict |
|---|---|
| The leader sends its value | A new frame, for a number that nobody can check |
| Read the receipts from the execution node | The pool's accounts do that, once and not at every member |
| Use the bid, or our own node's word if it had the same payload | Chosen. Unknown values are counted apart. So a self-built block is valued at one member in four |

## The version

`go install` of a tag always knew its version. A commit with no tag said `v0.0.0-…`, and a source archive `(devel)`. The source now names its release, and a test holds that to the changelog. `make install-test` tries both kinds through a proxy in a folder. It is not in CI, since its first run took 191 s of CPU.

## The chart

Kubernetes' `fsGroup` makes Secrets and volumes readable by the group, and Splitkey refuses such a password or vault. The image has no shell to fix that.
We could have loosened the check for everybody, or put a shell in the image. We chose to copy a static busybox into the pod. Its script runs in the main container and not before it, since a container's restart repeats no init container.
A Deployment may start a second pod while a node is cut off, and a claim template would give `kubectl scale` a second identity. So it is a StatefulSet with a claim of its own.

## Figures

Four operators, the chain and the command shared four cores of an AMD EPYC. Each figure is the slowest of three runs, and includes unlocking the vaults.

| Command | Time |
|---|---|
| `pool exit --first-index --save-each`, 10 keys | 2.0 s |
| the same, 2,000 keys | 4.5 s |
| its repeat | 1.5 s |
| `backup` of a running operator with 2,000 shares (2.5 MB) | 1.3 s |
| `restore` | 0.8 s |

## What was read, and what was run

| Tool | Source that was read | What was run |
|---|---|---|
| Ejector 2.4.0 | [lidofinance/validator-ejector](https://github.com/lidofinance/validator-ejector): `messages-processor`, `local-file-reader` | The simulated chain takes the files |
| StakeWise operator 5.2.2 | [stakewise/v3-operator](https://github.com/stakewise/v3-operator): `relayer.py`, `oracles.py`; `signing.py` and `networks.py` of sw-utils 0.17.0; `relayer-example` | It takes exits from before the deposit, and refuses those with swapped indices |
| MEV-Boost 1.12 | [flashbots/mev-boost](https://github.com/flashbots/mev-boost): the README | simulated builders only |
| Commit-Boost 0.12.1-rc1 | [Commit-Boost/commit-boost-client](https://github.com/Commit-Boost/commit-boost-client): `epbs.md`, `config.example.toml` | the same |
| Charon, January 2027 | [ObolNetwork/charon](https://github.com/ObolNetwork/charon): `cmd/combine`, `eth2util/keystore`, `cluster` | nothing of Charon's. Its 17 sample lock files are read |
| SSV, December 2026 | [ssvlabs/gitbook-docs](https://github.com/ssvlabs/gitbook-docs): `validator-offboarding.md`, `keyshares-structure.md` | nothing of SSV's |
| Grafana | | `promtool` parses each query, and an operator serves each series |
| Helm 4.2 | | `make helm` lints and renders the chart, and runs its pods' commands as plain processes. No cluster has run it |
