# Models of the pool's log

**2027-01-05 · commits c626399 and 5f2a5a1 · holds, after five fixes**

**Result:** The vote, the mandates, the delay, the takeover, the resharing and the pool-wide vouch hold in every state within the bounds.
The first build (b29a852) had four gaps: two could get a validator slashed, and two let a thief pass a cancellation. All four are closed.
A [second comparison](#the-second-comparison) found a fifth, in a cancellation on a rival branch. That is closed too.
Each rule breaks a property when it is dropped, so no rule goes. [model/pool/README.md](../../model/pool/README.md) has the models and the state counts.

## What was run

`model/check.sh --pool` runs 145 searches: 18 of the real rules, 106 with a rule weakened or an assumption broken, and 21 that find a run in which a case comes up.
It took 72 s on 5 shared cores. Eight more searches in `recovery.pml` cover the pool-wide vouch, a generation's first epoch, and a second sharing.

## The four gaps

All four were first seen while reading the code, to decide what the models had to contain. Spin then confirmed each, and showed that its cure holds.
Each stays in the models as a switch.

| Gap | What happens | Cure | Switch |
|---|---|---|---|
| Only a key's *first* resharing after a takeover did without lowest source 0 | A takeover drops two generations. The second is logged again with a later watermark. A restored member takes that for the first, and plans a surrounding vote. | No generation gets source 0 once the log has a takeover. | `ZERO_AFTER_ONE_RESHARING` |
| An import got source 0 before its lowest logged watermark | An import's watermarks need not rise. A restored member has only the first, and misses a lower one under which it has signed. | Generation 0 never gets source 0. | `ZERO_FOR_IMPORTS` |
| A mandate went on waiting under new witnesses | The pool cancels an admission. The thief names other witnesses, who had missed the cancellation, and confirms at once. | New witnesses end all that waits. | `WAITS_OUTLAST_WITNESSES` |
| A cancellation was final once 2f+1 witnesses held it | The thief picks the witnesses, and can seat two of its own among four. They claim to hold the cancellation, and vote with the one honest witness that lacks it. | Status shows the mandate until all 4 of 4, or 5 of 7, hold the cancellation. | `QUORUM_CANCELS` |

The first two cures cost little. Without source 0, a new generation is fenced only if its member has started since the last justified epoch, and a vouch mends that.
The third costs an honest pool a second wait, if it replaces a witness while an admission waits.

## The second comparison

[The review](pool-log-review.md) and [the drawn histories](pool-histories.md) changed the rules after e2d0419. A checker who wrote neither the code nor the first models compared them again, up to 5f2a5a1.
That added 32 searches, which take about 16 s on 5 cores.

| Change | Model | Result |
|---|---|---|
| A takeover may name a retired operator that has a seat | `seats.pml`, which is new, and `delay.pml` | held only if an open move counted as a seat |
| Any generation may be dealt again, unless too many of its members have left | `seats.pml` | the same |
| A share that comes after two later generations signs no duty | `handover.pml` with `DEALT_AGAIN` | holds |
| A change of guardian, or a lost log, brings no replaced hot key back | `hot_key.pml`, which is new | holds, but not for a straggler |
| The pool sees and cancels what waits on a rival branch | `delay.pml` with `RIVAL` | **failed**, and is fixed |
| An import takes a threshold of receipts | none | only read; nothing found |

**The fifth gap.** One honest operator shows a mandate on a rival branch, and is cut off before the cancellation reaches it.
The command asked again, saw nothing waiting, and reported success. That operator and the thief's two could then carry the mandate out.
It was seen in the code, and `SILENCE_CANCELS` confirmed it. `TestACancellationThatMissesTheRivalBranchFails` then printed "the pool has cancelled 1 mandates, and witness 2 has then voted for one".
Since 5f2a5a1 the command fails unless each operator that showed the mandate holds the cancellation. The checker wrote that fix.

**An open move was as good as a seat.** Retiring an operator closed no move that named it, so the hot key alone could still give it a share.
At first we only documented that. [Now a retirement closes such a move](../decisions/dropped-entries.md#open-moves), and `MOVE_OUTLASTS_RETIREMENT` is the old rule.

## What the rules do not survive

- A fork of the log, together with a restored member and f liars, can get a reshared key slashed (`FORK`). A fork alone cannot.
- A takeover that drops a sharing's entry can stall that resharing, or let a key be imported twice (`TAKEOVER_DROPS_THE_LIST`). The commands now [append such an entry again](../decisions/dropped-entries.md) first.
- A pool-wide vouch while a member runs from a backup can get a validator slashed (`POOL_VOUCH_FOR_OLD_DISK`).
- An operator that lacks a change of guardian follows the retired guardian's takeover, if that has 2f+1 endorsements (`GOAL_STRAGGLER_MISLED`).
- A change of guardian can void the notice of a new hot key. An operator that has not held that change for the whole delay then obeys the replaced key, until the new guardian names another (`WARNED_STRAGGLER`).
- The generation before the newest can be dealt again to 2f members that have left (`GOAL_LEAVERS_ARE_DEALT`).

## How the models were cut

- **The handover has no log.** Its members may be shown anything. That is smaller than a model of forks and takeovers, and covers them all.
- **One generation at a time.** A model with two handovers in a row did not end within a minute, even for two epochs. Now one generation's result is the next one's assumption, in 71,348 states.
- **"Never stuck" is checked in each state.** The model works out what one honest command would be told, so it needs no fairness and no search for cycles.
- **The vote forgets votes that can add to no quorum.** Without that, four rounds did not end within 100 s. With it they take 3 s.

One guess was wrong. The first model of shares let a new member drop either sharing once all members had proved the other, and Spin lost the key: two members dropped each.
The code drops only the earlier sharing, in the log's order. That order turned out to be a rule of its own (`EITHER_SHARING_REPLACES`).

## What this does not show

The models are written by hand, and were compared with the code by reading. Nothing checks that the two stay alike.
The commands themselves are not modelled. A review then found that the cancel command could not name a mandate that waited only on another branch, which `delay.pml` took for granted. That is [fixed](pool-log-review.md), and now modelled.
That the models' results add up to the whole is argued, and not searched. The README says what each assumes and leaves out.
Only the vote, the delay and the handover were searched with seven members, and nothing with 10 or 13.
