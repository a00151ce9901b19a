# Why each limit stays

Every limit in SECURITY.md, and in docs/safety.md, gloas.md and network.md, was read against the code's journal, starting from `c06a5065`. Nothing was run for this page.
A limit that links to one of the [known issues](../../docs/limits.md#known-issues) has that bug's test, and is not listed again.

## Removed or corrected

| Limit | Now |
|---|---|
| Whoever reads the owner's traffic can repeat its knock, and crowd out its pass | Fixed by [M2](../bugs/M2.md) and [C23](../bugs/C23.md) |
| A thief of the hot key holds up an imported key's check | Fixed as [M16](../bugs/M16.md), but for [M56](../bugs/M56.md) |
| A pool's log has no bound ([C8](../bugs/C8.md)) | It was in no document, and is fixed as [C34](../bugs/C34.md) |

## Outside the assumptions

The assumptions are at most f faulty members, the rest connected, and a key that runs nowhere else.

| Limit | Why |
|---|---|
| Over f Byzantine members, over f members gone for good, or over f on a bad chain. A mending whose spare dies beside f liars and a dead leaver. A Byzantine spare beside f liars. A key left with just a threshold by `--without` | over f faults |
| A twin process, a member whose clocks are all wrong, or a beacon node that is syncing, vetoes, or lies about a key's liveness or withdrawal | that member is faulty |
| A stolen guardian, 2f + 1 stolen backups, a mandate that is signed unread, a false `vouch`, `--risk-slashing`, a wrong chain spec, a compromised machine or its free blocks | a key is stolen, or a person has said what is false |
| A key that runs elsewhere, or is imported into two pools | the key runs elsewhere |
| Dropped entries that every folder and operator has lost. Handovers to two lists after a fork | over f witnesses have lost them, or lie |
| A flood of the network or of the kernel's queue. Sixteen relays that all relay nothing. A relay's thin uplink. Links that are cut for a standing rule's time | the members are not connected |
| A member that still runs v0.1.0 | it has none of the fixes |

## No rule can remove it

| Limit | The argument |
|---|---|
| A resumed snapshot signs until it notices, and a spare's jump counts as a start | [Every clock can stand where it stood](../../docs/safety.md#snapshots) |
| A partial of too high a source has left f + 1 members | A signature may exist, and any lower source would be surrounded or surround it: [lowest-source](../decisions/lowest-source.md) |
| A member that hears nobody plans by a wrong node, and loses the epoch | It sees what a right node shows without finality: [M11](../bugs/M11.md). That is an argument, and no model. Waiting would trade the epoch for [M14](../bugs/M14.md) |
| A liar chooses the block between two honest heads | A dead member and a late one look alike: [W27](../bugs/W27.md) |
| A reorg leaves no time to sign Gloas's preferences | The network takes none once their slot has begun: [M41](../bugs/M41.md) |
| A leader takes a blinded block's fees, or builds an empty payload | Neither shows what it pays: [leads](../bugs/leads.md) |
| A writer of the store puts an earlier state back | It is a true state, as after a restore: [T12](../bugs/T12.md) |
| An operator that has not heard obeys the old guardian or hot key | It sees what it would see if nothing had changed |
| Knocks with no good stamp, saved up, each serve once | Nothing in them tells their age: [C23](../bugs/C23.md) |
| A reader crowds out other readers | They share one key. A pass is the way round |
| A thief of the hot key stops halfway what the guardian has mandated | A command that dies does the same: [M1](../bugs/M1.md) |

## Neither, and no duty or stake is lost

These could be narrowed, and nobody has tried. Each costs at most some reward, or a bounded resource.

- A Byzantine leader chooses a poorer head, block or aggregate, keeps up to 3% of a bid (25% when time is short), or takes a bid whose gas limit moves away from the target.
- The node gets only a slot's notice of an aggregate in the two slots after a start.
- A Byzantine peer has us hold one bulk of 16 MiB. Another pool uses up the capacity that the operator has offered, and the room for its log.
- A bad leader is forgotten at a restart. A stopped key cannot come back to the same pool or operators.
- What has not been checked: Gloas on a real node, side channels, and all that an outside audit would find.
