# A second import with a late handover forgives the old client's vote, and can surround its last one

**Harm:** slashing. Found by an outside tester, at c2a88c39.

A key is refused as live elsewhere, and is imported again while its old client still runs. Just after the switch's block, the chain loses finality for three epochs. The handover then comes two or three epochs late, for an epoch W. No member restarts, lies or is restored.

| Run | The old client | With the late handover | `--control`: finality is kept |
|---|---|---|---|
| no flag | votes in W+1, the check's first epoch, is away for two or three epochs, and returns | No member refuses the key. The pool signs, and the chain records a double vote | All four refuse the key |
| `--old-source` | stops for good after its vote in W. The members' nodes then name the source W-2, as after a reorg of the justified checkpoint | The pool's vote surrounds that last one | The pool signs nothing with that source |

**Promises:** docs/safety.md: "The check's first two epochs must be quiet, as well as the last two", and "Safety needs only a beacon node's clock". The owner has made the mistake that the check and `LeastSource` exist for. The known S961 needs restores, and a client that is silent in the first two epochs.

**Cause:** in `sharedb.checkOf`, a second import's check begins after its certificate's watermark, but `OwnFrom` goes by the switch's `FirstEpoch`. With a handover that is two epochs late, `OwnFrom` is at or before the check's first epoch. So:

- `observation.mayBeOurOwn` takes the first vote for the committee's own, although no member can have signed yet.
- `openingOf` is empty, so the rewards are not read for it. All members deny a sighting, so `checkLater` passes too.
- `noteChecks` derives `LeastSource` from `OwnFrom`. It is too low by as many epochs as the handover is late.

Only read: after a refusal in such a check, restored members have no opening to read either, so S961 no longer needs quiet first epochs. Members that are down can delay the handover as well.

**Repeats:** the double vote in 2 of 2 runs, and the surround vote in 2 of 2. In one earlier run the check passed, but both signers cast the same votes. Each control ran once, and passed.

**A fix to try:** derive `LeastSource` from the check's own first epoch. Forgive no vote in a process that has held the pending share since before the handover, or note it as a sighting that only f + 1 verdicts overrule.
