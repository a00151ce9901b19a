# Judging every duty

**2027-01-04 · commit c81e5b6 · holds**

**Result:** The simulated chain asks for every kind of duty, and the audit judges them with formulas written apart from the operator's. Prysm's own validator client landed 96 of 96 attestations and 24 of 24 proposals on that chain.

CI cannot run Prysm, so the simulated chain has to ask for aggregates, sync duties, registrations and blobs, and the audit
has to judge them. Two things could go wrong: old figures could change their meaning, and chain and operator could
agree on a mistake.

## Who owed an aggregate?

A validator aggregates if the hash of its selection proof says so. Making the proof takes the key, so a chain that gets no aggregate
cannot tell a miss from a validator that was not selected. We weighed three ways, and built only the last.

| | |
|---|---|
| Believe the operators' subscriptions | a committee that fails to make the proof subscribes to nothing, so its miss would vanish |
| Hold the count against the expected one | of 10,000 aggregates at one in eight, chance alone moves about 94. A limit that chance never breaks is near 4%, and the promise is 1% |
| Make every proof from the shares, after the run | exact. The launcher has the operators' folders anyway, and the audit verifies each proof, so it need not trust the launcher |

## Switching the extra duties off

Operators never see a scenario, and a switch in their configuration would be one more way to lose rewards on a real chain.
So, when a scenario has the extra duties off, the simulated node's spec says that committees have no aggregators and that the sync committee has no seats. The run's record keeps the new kinds in files of their own.

We ran one scenario (4,000 validators, 40 operators, 8 slots, a reshuffle) twice before the change and twice after, on a busy machine.
`duties.jsonl` and `scenario.yaml` were the same byte for byte. The chain took 2.9 and 3.1 s of CPU before, 3.2 and 3.1 s after.

## The judge shares no formula with the operator

The chain and the audit used to take their signing roots from package `duty`. With forks and a dozen domains, that would
let one wrong domain pass everywhere. Chain and audit now take the roots from `internal/lab/ethspec`, which is tested against messages that a real node accepted.
They still use `duty`'s hash of attestation data and block headers, and `internal/base/tbls`; both are held against real signatures elsewhere.

One test tries every endpoint against the OpenAPI description, with a JSON Schema validator, and another compares the answers' fields and
types with Prysm's captured ones. Neither found a wrong answer, so we planted four mistakes (a string for a boolean, a number for a
string, a misspelt field, a missing header). The first test caught all four, the second the three for which there is a capture.

## Prysm's client on our chain

`make interop` begins with Prysm's validator client (v7.1.6, REST mode) running 16 validators on the simulated chain. We had
expected to add headers, committees and attestations in SSZ. Our chain lacked only `/eth/v1/node/health`. The client sends blocks in SSZ and all else in JSON.
The first three lines count 24 slots of 2 s, from when the validators sit in the sync committee; the others count the whole run.

    ok      attestations   96 of 96 (100.0%) in time
    ok      proposals      24 of 24 (100.0%) in time
    ok      sync messages  249 of 249 (100.0%) in time
    ok      aggregates     31 accepted, and 50 sync contributions
    ok      blocks         16 blinded, for a registered validator, and 16 with their blobs
    ok      refusals       0 messages were false, not owed, or paid another than the fee recipient
    ok      slashed        0 validators

The client sent one aggregate a committee, not one a validator, so its aggregates are counted but not held to 99%. In the last slot of
each sync period it logs "no sync committee duty for the given slot" for the incoming members; their messages still land.

## Under faults

Besides `scenarios/faults/all-duties-*.yaml` we ran two larger scenarios once each, with keys from a DKG: 600 validators on 24 operators, 24 slots,
120 ms between two regions, and a fork. One had a Byzantine member, power cuts, late blocks, a reshuffle, and nodes that hung or forked. The other had pauses,
a bait, full disks, and nodes that were syncing or optimistic. All eligible duties landed: 3,976 attestations and blocks, 2,465 sync messages,
686 aggregates and 303 contributions. All validators were registered.

## What it does not show

- Votes reach every node whether or not it subscribed. The report counts the aggregates that had a subscription, and no rule asks for one.
- Partial signatures of the extra duties are not recorded. They cannot be slashed, but "blind signing" on a syncing or optimistic node is seen only for attestations and blocks.
- The audit takes the chain's word for what was in a block, since the record keeps only headers.
