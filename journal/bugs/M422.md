# M422: members that upgrade with no execution node stop their committee

**Status.** Closed by [the retirement](../decisions/retiring-the-old-programs.md), and not cured: a member with no execution node reads no opening, so it signs nothing. That is now the rule, and the status says so. The rest of this file is from before that.

**How it shows.** v0.2.0 needs no execution node. An upgraded member with none has no view of its start, so only 2f + 1 peers that still plan can pass its start check. [The twelfth check](../evidence/twelfth-check.md) landed 54 of 234 possible duties that way.
Since the fix of [S544](S544.md), such a member also needs f + 1 upgraded witnesses that read the lane. So a pool with no node stops even if it upgrades one by one.

**Why it stays.**

| Option | Verdict |
|---|---|
| Go by the witnesses alone | A member with a disk from before the migration cannot tell that there was one, nor can restored witnesses. That is [S26](S26.md) again |
| Refuse to start with no node | The member is then down, which costs the same seat |
| Refuse to convert the vault with no node | The same, and members that upgrade together still stop until a person acts |
| Go by the witnesses, if the key was in recent use | A vault and a log can be restored beside a current store, just after a handover |
| Take a chain without the contracts for one with an empty lane | One client gives the same answer for a block whose state it lacks |

No safe rule exists. [A model](../../model/chainlog/lookalikes.go) finds two histories that look the same to members with no node: an upgrade, and a restore after a move whose new members are down for the moment. With a node it tells them apart.

**Test.** Marked as expected to fail: `TestMembersThatUpgradeTogetherWithNoExecutionNodeSign`. `TestWhatNoRuleOfTheMigrationCanTellApart` has the proof.
