# The fixes of the operator's and owner's tools, at 3fefb753

By a model, as an outside tester. The scripts take the programs from `$SPLITKEY_BIN`, and 25 ports from `$FIRST_PORT` on.

## Held, in one run each
The existing cases of S1620, W1640, L1506, W1508 (both), W1509, L1510, P1512, C1222, L1464, P1502, W1503, X1505 and P1540. Only L1506 got new variants with a result.

## Only read
- The fixes of L1507 and P1504, and the part of L964 in `splitkey restore`.
- A sale with a far `--from-epoch`, interrupted and repeated, should give the buyer all income from the next epoch: `changeCustomers` looks only `2*Lead` epochs ahead.
- A sale that v0.3.0 made before the upgrade has no awaited recipient, so the buyer should be charged the seller's fees. The advice for L1511 would not help.
- A later date in answer to P1504's advice, or `pool policy --fee-recipient` before a drafted sale, should charge the seller as in later-sale-charges-the-seller-for-ever.
- In a committee of 4, a member that takes its committee's vote for a sighting needs all three others. That is S1620's stated cost.

## Not tried
P940, W822, cut vaults, further variants of exchanged batches, `doctor`, the API on real processes, going back to v0.3.0, and load under faults.

# The payouts' question and two nodes, at fc6e0319

By a model, as an outside tester.

## Held, in one run each
| Driver | What |
|---|---|
| `sales-drive.py 1`, `2` | Sales in one file, back to the seller, drafted, dated, in two commands, backdated, by v0.3.0, and beside a new recipient of the pool. Once answered, the payouts matched the chain's books |
| `two-nodes-drive.py` | Nine wrong rewards of one node of two, beside sweeps that a proxy adds: each epoch was booked right |

## Seen once, or only read
- The payouts' question has the code `failed`, so a script must read its words.
- `--customers-account ADDRESS=NAME` is ignored in silence for the epochs in which the pool's policy has named that address.
- No `=NAME` can name the time with no customer.
- `isSignedAsBooked` counts a failed request as "not confirmed". One error of the sound node could let a wrong one win. `devnet chain` has no flag for withheld payloads.
