# The shortened manual, read against the long one

A model that had not rewritten them read the seven pages for pools and operators against their text at `9c2a9575`, fact by fact.
Whatever had left a page was looked for in the other pages, the generated reference and this journal. Nothing was run. [The decision](../decisions/manual.md) says how the pages were cut.

| Found | Where | Done |
|---|---|---|
| A changed meaning: a pool "founded on this release" need not run `pool upgrade`. That holds only if this release made all its first operators | pool | mended |
| A changed meaning: the loss of a backup alone seemed to call for a new operator | operator | mended |
| Wrong in both texts: confirming the disk as the last resort of a start check. A vouch no longer passes it | troubleshooting | removed |
| Lost: a guardian that never took over can block a migration; a halted key's unnamed holders cannot be asked | pool | restored |
| Lost: the log is unread with no beacon node too; a restored operator's record may be too old | operator | restored |
| Lost: the gap after an execution node has dropped its state; the column `epochs_missing` | accounts | restored |
| Lost: when a move of a leanXMSS key fails; one block a period in the long run; no plan in the epoch of a start; what a stall costs a key with a duty | post-quantum | restored |
| Lost: an outside key that the chain lacks is left out; back up `jobs/` | integrations, automation | restored |

Left out on purpose: fixes that the status prints itself, refusals whose message says what to do, samples of output, and the order in which readers and writers take the store.

The pages of safety, limits and design were cut at the same time. Their mechanisms went to the comments of their packages, the recipes for contributors to `CONTRIBUTING.md`, and two tables of attacks to `SECURITY.md`.

## The README, the changelog and the design pages

Another model, which had not written them, read the README, the changelog, and the pages on limits, safety, getting started, architecture, formats, testing and the glossary, each beside its old text.
It searched for each fact that had left a page in the place that now owns it: CONTRIBUTING.md, SECURITY.md, the reference, or a package's comment. It ran nothing but the tests of links.
No promise or assumption was dropped. Six sentences had lost a condition.

| Page | What had changed | Now |
|---|---|---|
| safety | Every signature seemed to wait for a fresh word that the node is in sync. A block does not | restored |
| safety | An older leaf took "the others", with no number. It takes all three, or two for a reserve | restored |
| architecture | The fee recipient was "never waived", but a block may pay the recipient of its slot's first preferences | restored |
| architecture | An invalid block counted for 18 days, but a restart forgets it | restored |
| limits | P542 seemed to need every operator to move. Those that can be called are enough | restored |
| limits | M14 no longer said that it can stop a whole committee | restored |

The changelog no longer lists the single fixes of v0.3.1 and v0.4.0. Each step that a user must take is still there.
Some rules now stand only in the code's comments and the journal: when a block's partial waits for its envelope, whose word makes a payload present, and how the audit counts a cut route.
