# Gloas with real processes

**2027-01-05 · commit b18db39 · holds**

**Result:** storm.yaml and home.yaml under Gloas, and churn.yaml across the fork, exited 0. Each landed 99.99% or more of its eligible duties. `make interop` still passes on Fulu.

Each scenario ran once, on its own seed, with one line added. The machines were virtual, with 8 cores each.

| Scenario | Added | Machines | Eligible duties | Possible duties | Eligible blocks | Envelopes | p99 |
|---|---|---|---|---|---|---|---|
| storm.yaml | `gloas_epoch: 0` | 5, with a dealer's keys | 38,237 of 38,239 | 38,983 of 38,985 | 31 of 31 | 31 of 31 | 852 ms |
| home.yaml | `gloas_epoch: 0` | 1, with real packets | 2,639 of 2,639 | 2,639 of 2,639 | 59 of 59 | 59 of 59 | 1,589 ms |
| churn.yaml | `gloas_epoch: 2` | 1 | 13,854 of 13,854 | 14,104 of 14,193 | 113 of 113 | 58 of 58 | 297 ms |

- Storm's two misses were attestations of slot 21. Each committee had one faulty member, and one healthy member that was late or gave no partial. Both of those had been cut off in slots 12 to 14. We did not find the cause.
- Storm's chain slashed 25 validators. The audit found none slashable among those with at most f Byzantine members.
- No builder bids in these scenarios, so every block was self-built. Bids ran as real processes only in `go test ./e2e -run ALeastBid`, which landed 40 of 40 blocks.
- The rule that passes over a leader with a bad block came after these runs. See [fees](../decisions/fees.md).

`make interop` ran at `8cebd78`, with Prysm v7.1.6 and geth v1.17.5. All three of its parts passed. Our operators had 336 of 336 attestations and 126 of 126 blocks on Prysm's chain.
