# One judge of a node's optimistic answers

**Problem.** Under Gloas a node may call a valid block optimistic: Grandine while it executes the payload, and Nimbus if a finalised block's payload never came. And Lighthouse may call an unexecuted envelope valid, if it is asked by slot.
The connector had four rules for that. Outside testers (models) showed seven faults, of which one could [slash](../bugs/S3100.md).

**Choice.** Each node has one record of the last 64 blocks that it has shown to be valid, and `eth/beacon/verified.go` alone excuses an answer.

| The answer | Counts if |
|---|---|
| names a block | that root is in the record, or its parent's payload was executed, or it builds on the same payload as its verified parent |
| names none, as a sync status | the head's header, asked for then, names such a root of the present slot |
| is of the finalised block | the head is valid |
| is an envelope | never |

Commands follow no events, so their record is empty. They still wait for the execution, and ask again.

**Options for the head's payload.** None was timed.

| Option | Outcome |
|---|---|
| ask for the envelope by root | the first choice. But Teku and Nimbus can then give the status of the payload before |
| that, and an event `head_v2` with the valid payload | chosen. A command has no events, and goes by the payload before |
| trust only the payload that a bid builds on | the least code, but each record is seen a slot later, and a node that proves only its latest block, as Reth by default, proves nothing |
| the event alone | saves the download, but the event does not name the payload's hash |

**Figures.** The drawn test plays 100 histories for each client. On 271d28d6, with all but Teku, an unexecuted payload counted 213 times, a vote for an unvalidated rival 3 times, and 282 true answers were refused. Now there is none of these.

**Wrong guesses.** To excuse any child of a verified parent looks enough, and the model's control `anyVerifiedChild` shows a false log. Asking for the head's header with the sync status alone passes the tester's case, but a node can be back on the first block by then. So the vote is checked too.

**Left.** A vote does not say whether it is optimistic. If a node has announced no block of the slot, only its sync status guards the vote, as before Gloas. No real client was run.
