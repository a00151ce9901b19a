# S3003: some failovers go unnoticed by the original

**Status.** Open. They are what [the absence rule](../decisions/one-absence.md) leaves. Each makes one member Byzantine, so it takes over f such members or liars to slash.

**Found by** the author of that rule.

| The original | Looks to itself like | What a stricter rule costs |
|---|---|---|
| is back within two seconds of the first slot's start that it missed, and the copy has signed and stopped by then | a slow answer, or a short stall | A contact just before each slot would narrow it. That was not built. Under a second, a delay looks the same |
| is cut off for under two slots, and back in the first of its copy's epoch. The two plans differ, as after a reorg. Or it hears 2f members, and is back in the first slot that it missed | a blip of its uplink, or slow nodes | Run by a tester (a model): a blip of 3 s at two members cost the epoch, and without finality all later ones. Nodes that were 2.3 s late beside a dead member did the same |
| has a node that answers, and is cut off in the last slot before its copy's epoch. The two plans differ, as after a reorg | `costs/cut-off-then-restart` and `faults/own-blocks`, where the audit excuses nothing | Run: with no grace those land 163 of 387 and 20 of 40 possible duties |
| hears a peer and a node, as two members at one site with a node do | the death or partition of the others | Not run: a contact with 2f members would cover a site of up to 2f. Each even partition over an epoch's start would then cost that epoch. A site of 2f + 1 signs by itself, and looks like a committee with f dead members |
| hears its whole committee, and no node | `faults/back-long-before-the-beacon` | Run: 17 of 25 |

A member whose own clocks are all over a second ahead is heard in an epoch, and plans it, before a copy's clock has reached it. A tester (a model) showed that with 3.5 s, while the two seconds' credit still added to it: clocks-ahead-outlast-a-failover. To hold and plan an epoch only once the peers' clocks have reached it was not built.

A peer before v0.5.0 cannot answer a hail. Its link stands in for the whole contact, so a cut is noticed only once each such link has been probed and has timed out. A tester (a model) saw that take 7 s. We let it stand for no node, and took that back: a member whose node was down for four slots, beside a dead member and two of an earlier release, then lost a whole epoch.

**Test.** `TestFailoversThatTheOriginalsCannotNotice` has the first four, and is marked. The second and third are the control `quickFailover` of `model/absence`.
