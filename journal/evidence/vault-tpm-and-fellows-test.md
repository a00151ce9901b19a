# The vault by age, the TPM's claim, detours and handed blocks, tried

A model that wrote none of this code read it, and ran it on three cores of a busy machine. Each real run was made once. The scripts and drawn tests are in [cases/second-tester](cases/second-tester/) at `9c2a9575`.
Nothing was slashed, and no share or stake was lost.

## Found

| What | Shown | Now |
|---|---|---|
| One liar stops a detour. Its searches have the victim use up its own allowance at each carrier, on answers | Virtual time, four members and one cut: none of 3 votes and 3 blocks arrived | Fixed: an [allowance for each pair](../decisions/detours.md#limits) |
| A handed block, or a fellow's question, that the node is slow over makes us distrust the node | `TestAFellowsErrandThatHangsCostsANodeNoTrust` | Fixed |
| Three silent liars of different committees take all the turns to hand a block. A false block is not held against its sender if gossip has come | By reading | Fixed. An honest fellow is now barred too if our node fails on its block after gossip has come, which was not run |
| An [overtaken worker](../bugs/S2201.md) waits four slots for plans that it may never write. The devnet then starts no next one | `tpm_steps.py` with step 3 | Both fixed |
| The search for colours can miss them | 60 operators with six seats each, in committees of 7: five waves from the 19th replacement on | Left. The waves are sound, and the other 52 pools kept four |
| In a plain list for `--outside`, numbers on a key's line are passed over, since they may be its index and balance | `KEY,3,4` wrote one request | The manual says so |
| A rewritten vault can have over twice the size that it needs | 3.2 times in one life of 26, at 596 KiB | It does not grow: 1.4 to 2.4 times in three lives of 800 saves |

## Held

| Run | Result |
|---|---|
| `tpm_steps.py`: three workers with swtpm freeze before the claim, the body, or the last read. Copies vote and die, and the attesters are drawn again | Nobody slashed. Each worker was replaced, and all 64 keys voted from the next epoch on |
| The same before the claim and the body, with v0.3.1 as the copy | The same. It cannot open our slashing store, so it had an empty one, and was never proven |
| The same before the body and the last read, with copies that could not plan | The workers woke, were proven, and signed |
| `vault_cuts.py`: 20 kills of an operator just as its vault changed, through two refreshes and a creation | It opened each time, v0.3.1 listed the same keys, and the pool attested with it beside a dead member |
| That vault with 182 keys, rewritten and cut at three earlier sizes | Only one size was a cut. Both releases restored 111 keys from it, among them all 74 of that time |
| `lives_test.go.txt`: 26 lives of 70 saves, with expiries, leavings, newcomers' leanXMSS keys and records that grow. Two change up to 700 keys at once | Each cut had its shares, with their limits and histories, and no file had an erased secret |
| Vaults of four releases and two mixed pools, rewritten by `splitkey password` | Both this release and v0.3.1 list what they listed before |
| `MillerProduct` beside blst, on a processor with IFMA: 200 drawn products, with equal and negated points and keys at the edges; a wrong message at each of 41 places | The same values and verdicts. No point at infinity reaches it |
| `FuzzHandedBlock`, 100,000 inputs | No panic, and bounded memory |
| `outside_doctor.py`: ten bad lists, such as another address, an outside target, a typing error and another customer | Each was refused, with nothing written. A good one was consolidated, and a repeat wrote nothing |
| `outside_doctor.py izar`: three outside sources and one of another address | The plan left that one out. No exit of the target was written or sent, and it crossed with 160 ETH |
| `splitkey doctor` through a proxy, under Fulu and Heze | It sent nothing signed. Its one post of a block is the old probe of zeros, for the proxy's limit |
| `turnover_test.go.txt`: 53 pools of 16 to 200 operators, with twice as many replacements | No wave ever stopped a committee |

## Only read

- The table of seats: no loop over `Scan` keeps a pointer into a row, and no pattern holds a share. No memory was dumped.
- A cut copy may have a pool's mark that is newer than a key's form. The mark only holds back policies, or repeats the log's vouch. A key's limits lie with its shares.
- The migration's kept votes. They lie in one folder, so another folder of the same store has not seen them.
- A kill between a late write and the next read, which only the keeper's tests have.
