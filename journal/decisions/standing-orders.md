# A book of the orders that stand

## The problem

The log drops a delegated key's unmade validators at a bar, a retirement or the end of the delegation. A repeat must then order them again ([W672](../bugs/W672.md)), unless the owner has discarded them.
The first design ordered them again by default, and looked for signs of a discard. It grew four: a mandate's digest in the plan, a note of the log's length, a validator id in the discard's draft, and a variable of the running job.
Testers found a gap after each: [L691](../bugs/L691.md), [W693](../bugs/W693.md), [L1240](../bugs/L1240.md), [W1241](../bugs/W1241.md) and [P1242](../bugs/P1242.md). The wrong guess was that a discard always leaves a sign.

## Options

| Option | Result |
|---|---|
| Order again unless a discard is seen | Built, and deleted. Each missing sign makes validators that nobody wants |
| Never order again | Not built. A batch could not finish after one member's death |
| Go only by a cancellation in the log | Not enough. Discarding what the log does not have would take gas and the guardian, and v0.3.0's discards would still have left nothing |
| **Order again only what stands in a book** | Chosen. A missing entry gives a `conflict`, and no validators |

## The rules

- Each plan, and each request that queues a job, is an order with an ID of its own. It also keeps the plan's `--leave-out`, and whether its members were named.
- A discard ends the orders that stand. Its draft names them, so a second `pool apply` does nothing.
- A mandate that withdraws one of an order's keys ends it too, from whichever folder, unless a bar has done that.
- Keys that the log has dropped already cannot be withdrawn. A discard with the guardian cancels their mandates instead, which v0.3.0's fold takes and ignores. That ends their orders in every folder and backup.
- A job can wait before its order is in the book. It then fails if its keys were given up after its request's time.
- The folder and its store each have a copy, and an end in either counts.

A discard with no guardian writes [a memo](../bugs/P1422.md) in place of the cancellation. `model/chainlog/discards.go` has these rules.

## Cost

A plan or a job takes two more writes of a small file and of a row. An order that was given up keeps about 130 bytes for good. A discard of dropped keys with the guardian takes one more record.
