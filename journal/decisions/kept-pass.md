# A proven start keeps its pass

**Problem.** Every start forgot the start check. Where the chain gives no view, one crash beside a dead member then stopped a committee until a person vouched ([M512](../bugs/M512.md)). The keeper's stamp covers only plans, so it does not show that a vault has lost a signing limit.

**Decision.** The keeper also holds one epoch. Each start that it does not prove, each signing limit and each halt raises that epoch. A proven start passes a generation that has its own plan for a later one. [`core/recovery`](../../internal/core/recovery/doc.go) has the rule.

| Option | Verdict |
|---|---|
| A proven start is passed | Slashes: the control `proofClears` |
| Any plan on a proven disk passes | Slashes, since the keeper also proves the second start of a restored disk: `passByAnyPlan` |
| A plan after the doubt epoch passes | Slashes if only the vault goes back: `passOutlastsLimit`, `passOutlastsHalt` |
| The stamp has a digest of the vault's limits | Not built. Each save of the vault would have to be ordered with the stamp |
| The stamp has the epoch of the last limit or halt | Taken. Every handover passes through `Guard.CheckSigningLimit`, even with an empty vault, so one line covers them all. It holds in 100,000 walks each for f = 1 and 2 |
| The TPM holds that epoch too | No. A copy on another machine cannot plan, but it can hand over |

**What the first sketch lacked.** A vouch passes a generation only until the view shows a switch. A crash would have made that pass permanent. So a kept pass ends at a switch that was due by the keeper's epoch. A later switch does not end it, which is what [M185](../bugs/M185.md) needs. Nor does one that came due after the pass was given: [M1424](../bugs/M1424.md).

**What it adds to an open bug.** A copy that nobody remembers ([S578](../bugs/S578.md)) may have handed over, and the returning worker then signs on until it learns of the certificate.
