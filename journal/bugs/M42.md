# M42: A leader whose blocks fail only in execution is never passed over

**Status.** Fixed. It was a lead at `c99aaf23`.

**How it showed.** One member's blocks had a false state root, and every node refused them once they were signed. The committee lost each block that this member led. Broke P4 of [the promises](../evidence/promises.md). Nothing is slashable.

**Cause.** Nothing told the engine of a node's refusal, so the leader kept its turns.

**Fix.** If the preferred node answers a block or an envelope with 400 or 202, the member passes its first proposer over, as it does a leader whose block was invalid: in the first f rounds, for 18 days.
A node may answer so for a block that it has already. So the mark goes once the node names that block as its head, or that payload as present. A leader that had to propose another's block again gets none.
The rounds' rules are unchanged: a member may leave a round at any time. No real node's refusal was seen.

**What no fix can do.** The Beacon API cannot have an unsigned block executed, so a leader's first such block is lost. Only a member that held the block learns of the refusal.
A liar that shows each block to one honest member can so lose up to f + 1, until f + 1 members pass it over. A restart forgets the mark.

**Cost.** A sound block that a node refuses and never takes for its head, such as one whose relay withholds the payload, costs its leader's later turns a round change each.

**Tests.** `TestALeaderWhoseBlockWasRefusedIsPassedOver` (`internal/lab/virtual`), `TestARefusalCountsOnlyIfTheNodeDoesNotImportAfterAll` (`internal/core/engine`), `TestALeaderThatHadNoChoiceIsNotTheAuthor` (`internal/core/qbft`), `TestABlockThatIsNotImportedCountsAsRefused` (`internal/eth/beacon`).

**Attacked**, by running. Every node imported each block and envelope, and answered 202 or 400. No leader was passed over, before Gloas or under it.
With the payloads' status withheld as well, as from a node that lacks `head_v2` or is polled, every honest leader was. All blocks still landed, a round change later. That is a further cost.
By reading, a refusal is never counted as a lie, and a liar cannot make an honest member the author of its block.
`TestALeaderWhoseBlockWasRefusedIsPassedOver` fails with the fix taken out.
