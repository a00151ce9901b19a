# Reports against the chain's books

## On the simulated chain

| Test | What it holds to the books |
|---|---|
| `TestPoolReportEqualsTheChainsBooksThoughTheServiceIsKilled`, real processes | `pool report --json` in all three groupings, across Gloas, with a replacement, a reorg, 14 kills and a stop of `pool serve`: 2,217,088,571 gwei in each |
| `TestReportsEqualTheChainsBooksThroughAReplacementAReorgAndRestarts`, virtual time | the same groupings under Fulu and under Gloas, with nodes that drop finalised states |
| `TestEachEpochsIncomeIsTheChainsThoughNodesPrune` | each epoch and proposal, from Fulu to Izar, with withheld and equal bids |
| `TestOneWrongFieldOfTheFirstNodeChangesNoBooks` | one epoch under Fulu, under Gloas and in an outage, with each field of the first node wrong in six ways, beside a sound node that prunes. No case may leave a gap |
| `TestAWrongFieldOfABidChangesNoBooksWhateverBecameOfItsPayload` | seven epochs of paid, withheld and self-built payloads |
| `TestIncomeHasALeaksAndASlashingsPenalties` | a leak, and both penalties of a slashing |

At 8bd0b035, every case of the wrong fields passed (`-wrong-books-step 1`), and so did 20 drawn histories (`-drawn-books 20`). So did the 22 first cases of the accounts, with and without their controls. Each ran once.

The second test catches the mutants `draft-outlives-a-reorg`, `drafts-are-not-saved` and `withheld-bids-pay-nothing`.
Smaller tests catch `burnt-fees-are-income` and `income-is-read-before-it-is-final`.

## On Prysm and geth

One run of `devnet interop`, at 4950c701 with the check of the accounts added, on 2027-01-08. `pool serve` read one beacon node, and the judge asked another.

    ok      finality       epoch 4 is final, of 4 at best
    FAILED  attestations   332 of 336 (98.8%; misses in slots [61]) of ours are in blocks
    FAILED  blocks         116 of 118 (98.3%; misses in slots [34 84]) of ours are canonical
    ok      slashing       0 validators slashed, 0 slashings waiting; the slasher examined 354 attestations and 120 blocks
    ok      report         epochs 0 to 2: 123147698 gwei for attestations, 5034848 for sync duties, 33485644 for blocks; 0 of 56 validators differ from the rewards API
    ok      balances       0 of 56 validators' balances have changed by another sum than the report's
    ok      fees           the report has 2247000000000000 wei from 73 blocks, and the fee recipient has gained 2247000000000000
    FAILED  dialects       each unharmed operator did 98.0% of its duties or more; 8 event streams were opened through Teku, where 8 are needed

The three checks of the accounts passed. **The run as a whole failed**, on three limits of 99%, and was not repeated.
It had four shared cores of a machine with a load of about 45, where it needs five of its own. It reported no stall.

Contributions were missed from slot 3 on, before the first draft. But the block of slot 34, which reached its own node after 1.1 s, fell about when epoch 0 was drafted on the same cores.
So this run does not show that drafting costs no duty.

It does not show builders, Gloas, a slashing or a leak on a real chain, or any client but Prysm.
