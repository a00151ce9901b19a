# A first reader of the code

**2027-01-04 · commit eb3d53b · holds**

**Result:** A reader who had never seen the project found each of four mechanisms in three steps, and could explain a resharing from the code alone. Of 24 stumbles, the worst was a handover described as weaker than it is.

The reader knew Ethereum and Go, and had the repository, without its history, for some minutes. It read the resharing's code, the architecture, the glossary, the story,
[handover](../decisions/handover.md) and [rounds](../decisions/rounds.md). It had seen a list of the files, and had read the architecture before the code. The fence and the catch-up were left out.

## What was found where

Each way was: the README, the first table of [the architecture](../../docs/architecture.md), the file.

| Sought | Found in | Steps | What misled |
|---|---|---|---|
| slashing protection | `core/slashing`: `admits` in `guard.go`, `Signer.Sign` in `signer.go` | 3 | the rules come last in their file, after the fence's methods |
| the DKG | `keys/dkg/participant.go`: `NewParticipant`, `Receive`, `Finish` | 3, and 1 for the order of the steps | `dkg.Coordinator` and package `coordinator` are two things |
| the doppelganger check | `node/keymanager/doppelganger.go`: `checkDoppelgangers` | 3 | nothing |
| the leader's timer | `core/engine/roundtimer.go`: `runRoundTimer`, `RoundEnd` | 3 | every member runs it, and not only the leader |

## The stumbles

Lines are those of the commit above.

| | Where | Text | Why | |
|---|---|---|---|---|
| 1 | glossary, `keymanager/handover.go:22`, `coordinator/doc.go:49` | "sign nothing over a signing limit" | a surrounding vote is neither over nor under. The code demands *under*, which the glossary did not define | fixed |
| 2 | architecture | "so the validator does not stop" | each former member stops at its own limit, up to two epochs before the highest | fixed |
| 3 | architecture | "If the command fails after that step" | the pool is bound from the pending reshare on, a step earlier | fixed |
| 4 | `coordinator/doc.go:36,47` | "the two agree on a watermark" | the new committee has no say; and the bound on a late limit was not told | fixed |
| 5 | glossary | guardian, certificate | a refresh needs the guardian too, and it also signs a resharing's certificate | fixed |
| 6 | `coordinator/reshare.go:22` | `p.catchUp` | the glossary's catch-up is the fence's; this brings the registry up to date | fixed |
| 7 | `coordinator/session.go:104`, `run.go:152` | `present`, `link` | they mean reachable, and a pool's connection | fixed |
| 8 | `coordinator/handover.go:20` | "the busiest has so many validators" | a riddle | fixed |
| 9 | `keymanager/dealing.go:219` | "a list that was too long still is" | a riddle | fixed |
| 10 | `keymanager/follower.go:60` | "attestations are due" | in Ethereum that is when they begin; here it is the deadline | fixed |
| 11 | `keymanager/doc.go` | the list of steps | it lacked ListPeerStats | fixed |
| 12 | glossary | place, newcomer, sighting, cluster, staker | used in the code, and not defined | fixed |
| 13 | glossary | "Each word has one meaning" | *message*, *commit* and *record* each have several | said so |
| 14 | story:46 | "a partial is on disk before it leaves" | the low watermark is; the partial never | fixed |
| 15 | story:45,55,64 | "the reviews in six ways", "fifty faults", "A house" | two riddles, and *fault* for a bug | fixed |
| 16 | decisions/handover:57,70 | "judge our clock apart", "two of four seeds" | riddles | fixed |
| 17 | architecture | "the leader's round timer" | every member runs it | fixed |
| 18 | journal's index, story:65, last-read:3 | layout-and-words.md | the entry does not exist | fixed afterwards |
| 19 | `coordinator/handover.go:81`, `session.go:106`, `commit.go:52`, `manifest/certificate.go:254` | "present members", "not all of its members", "a new key has no low watermark" | errors that mean *former* members, too few, and *must have* none | fixed afterwards |
| 20 | `cmd/splitkey/pool_move.go:14` | "nothing stops" | as 2 | fixed afterwards |
| 21 | `dkg/session.go:24`, `manifest/certificate.go:104` | `Staker`, `Dealt` | the pool; and a number, not a yes or no | fixed afterwards |
| 22 | `engine/roundtimer.go:12,14,30,46` | `grace`, "the leader's", `e.due`, `t.before` | not the timer's; as 17; a question whose answer is dropped; unexplained here, as is *phase* | fixed afterwards |
| 23 | `slashing/guard.go:28,65,157`, `generation.go:10,14` | `promised`, "the last word", `f`, "as the generation's" | a slot here and a limit there; a riddle; a watermark, not the f of 3f + 1; a riddle | fixed afterwards, or gone with the old fence |
| 24 | `operator/host.go:32,79` | `dkgs`, `Faults: s.Lies` | they include resharings; two words for one count | the first is fixed; the second is left, since `lies` is a key of the status |
