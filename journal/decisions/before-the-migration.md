# The start check before a pool's migration

These rules were [retired](retiring-the-old-programs.md) after v0.3.1.

## The problem

The start check trusted a pool's old log as it trusts the chain. Outside tests slashed validators in four ways through that: [S500](../bugs/S500.md), [S503](../bugs/S503.md), [S504](../bugs/S504.md) and [S505](../bugs/S505.md).
Restored witnesses and takeovers hide moves. A halt needs no member's signature, so it can come while all of them are away.

## The options

Only the last was built. The others were judged by argument.

| Option | Verdict |
|---|---|
| New members push the old log to former ones, as v0.2.0 did | A race: v0.2.0 slashed in 1 of 3 runs. It does nothing for a takeover or a halt |
| An opening that does not follow our log counts as a start | A former guardian can write such a record, and could then stop the pool |
| No view counts before the opening | Safe, but any two restarts in one epoch would stop a committee during the upgrade |
| Every plan before the opening needs a fresh reading | An execution node's outage would cost duties at once |
| A key must show recent use, or else better evidence | Chosen. A healthy committee notices nothing |

## The choice

[Safety](../../docs/safety.md#before-a-pools-migration) has the rules. `model/startcheck` walks them 100,000 times each for f = 1 and 2, and each weakening fails.

A key in the activation queue has no plan. To exempt every such key would pass each disk from before an activation. So it goes by the plans of other keys, and a start that finds none leaves a lasting mark ([M547](../bugs/M547.md)).

## Wrong guesses

- A first trial took "the lane is open" from the head. A member that kept a view from too short a log was then passed by it, once the head showed the opening. That is the control `openingTrustsOld`.
- That trial learnt from the log which pools are unmigrated. A pool that was not served then counted as migrated: the control `unservedIsOpen`. The share's certificate now says so.

## What is left

2f + 1 members that are restored within two epochs of their images, past a move that the log hides, look just like a power cut. The control `youngImages` shows it. Only the third option closes that.
