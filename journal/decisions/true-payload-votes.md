# Votes on a payload that an honest node bears out

## The problem

A committee with at most f faulty members could sign a false statement about a payload in five ways. None is slashable. A test showed each before its fix.

| | What was signed |
|---|---|
| [Nimbus](../bugs/M150.md) says whether it has imported an envelope, and not whether that came in time | a late payload as present, and a timely one with no blobs as absent |
| `943b0e31` votes at 6 s on whatever its node has, and upgraded members followed f + 1 votes | "no blobs" for blobs that came at 7 s. One old member and one liar were enough |
| A member that lacked the payload *or* the blobs would vote that *neither* had come, so that splits had a fallback | with a lying leader, "absent" for a payload that every honest node had in time |
| A restarted member took its target's payload for absent | an attestation with the index 0, where the nodes had three heads |
| `head_v2` calls a block from before Gloas `full` | in Gloas's first epoch, a fallback on that block with the index 1, which the fork choice refuses |

## When an envelope came

Read in Lighthouse `b31bb4ede9`, Teku `9db6b2fb5`, Nimbus `0608140f3`, Prysm `3721702773` and Grandine `b3b821a4`. No real node was run.

| Client | `payload_present` | `execution_payload_gossip` |
|---|---|---|
| Lighthouse, Teku, Prysm | by its own note of the time | has it |
| Grandine | by its own note of the time | only once it has accepted the envelope |
| Nimbus | whether the envelope is in its database, which takes the blobs and the execution | after the checks of gossip. Never for an envelope that came by its API, by request, or before its block |

| Option | |
|---|---|
| Keep the first answer | False for a timely envelope whose blobs come at 7 s |
| Go by the event on every client | Grandine's can be later than its own note. A broken stream would cost votes that the node can give |
| Go by the event alone on Nimbus | Our own envelopes get none, and would be voted absent |
| **The event, or an answer of "present" at the deadline; with neither, no vote of our own** | Chosen, for Nimbus and for any client that we have not read |

A member with no vote of its own still follows f + 1 others. One case is beyond us: an envelope that reaches Nimbus before its block, and whose blobs never come. Nimbus shows nothing of it, and so we take it for absent.

## What a member may sign

Each of a vote's two statements must be its own node's last word, or that of f + 1 members. `model/payload.pml` has the rule, and both earlier rules as controls.
Of 2f + 1 honest members f + 1 agree on each statement, so a split still has a vote, and the empty vote could go.

| How to tell an old member's early vote | |
|---|---|
| Only hold our own vote back until 9 s | The early votes still count then, and a liar supplies the missing partial |
| Never follow a denial that our node contradicts | Loses the vote in a split beside a dead member |
| By the peer's release | A liar can pose as old to some members, and so spoil a leader's proof of a full vote |
| **By the time on the vote's frame: a denial counts from 9 s** | Chosen. The old release has given up by then, and no frame changes |

The price is [M151](../bugs/M151.md), and for the restarted member [M152](../bugs/M152.md). Both are misses.

`go test ./internal/lab/virtual -run WhereOwnViewsDiffer -payload-slots 96` has 4 and 7 members, calm, with f dead and with f liars. All six cases landed 93 of 93 votes, before and after.

## Wrong guesses

- That a value which no votes bear out yet could be judged invalid. The member then left that round at once, just before those votes came, and 2 of 64 splits were lost. Hence the verdict `Unbacked`.
- That only a restart leaves a target's status unheard. Seed 9000000099 of the simulation then missed a vote for a target from Fulu, and that led to the fifth way.
- That the marked test showed a late payload. It edited only the answers, and its event stream announced each envelope by 2.5 s. That is Nimbus with late blobs, where "present" is right.
