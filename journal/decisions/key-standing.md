# One function says whether a key can sign

**The problem.** The plan, the forecast, consolidations, top-ups, `izar create` and the status each tested their own few flags. Testers found a flag missing in each, and a consolidation cannot be undone.

**Options.**

| Option | Verdict |
|---|---|
| Add each missing condition to its command | Not built: the next flag would be missed again |
| Let every command use the status's verdict | Not built: a clock or a link would then change the plan, and a key takes days to make |
| Gather the facts once, and weigh them in `survey.Evidence.Standing` | Chosen |

**The choice.** A standing is `Signs`, `Unseen`, or one that bars the key: spent, lost, refused, stopping, halted or stopped.

| Command | `Unseen` | Barred |
|---|---|---|
| `request consolidate`, for the target | refuses | refuses |
| `izar plan` | chooses no such target, but keeps one whose key is made or begun | makes it a source |
| `izar check` | fails | fails |
| `izar create` | goes on: the ceremony needs all four members anyway | refuses |
| `top-up` | goes on: a threshold must sign it anyway | refuses, also for the key that its stake is registered to go under, unless the validator needs it to become active and exit |

`Unseen` never drops a key from the plan, since an hour's outage would then cost each member 290 GB. A refusal takes the word of over f members, so no liar can bar a key.
