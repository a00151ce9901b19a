# A test of the log's proofs, two rules for Gloas, and reserved absences

A model that wrote none of this code tried it at 6ead581b. "Real" means separate processes on `devnet chain`, with a proxy before the nodes. Each ran once, on three shared cores. No real client was used.

## Found

| What | Shown by | Now |
|---|---|---|
| While a node awaited one block's payload, any optimistic header was taken. Under Izar the header is all that shows a [proof's block](../decisions/state-proofs.md) to be validated | a unit test | fixed: only that block's header is excused |
| One execution node was [its own second witness](../bugs/L631.md), by a trailing slash, a second key, or another spelling of loopback | a unit test | fixed, with the rule of `pool free` |
| Two restarts after a late change of fee recipient lose blocks | real, and virtual time | [M2224](../bugs/M2224.md) |
| A worker's crash ends its reservation | virtual time. Under `devnet host` the killed worker did not come back | [M2222](../bugs/M2222.md) |
| Two forwarders both hear yes | virtual time | [M2223](../bugs/M2223.md) |

## Run, with no find

All were real.

**A lying execution node, under Heze.** Two imported keys were stopped. Three members were then restored from earlier images behind one liar, for six epochs for each lie. No key voted. With no stop and no lie, both voted in that time.

| Lie | The operator |
|---|---|
| An old proof for the true block | refuses the proof |
| That, with the old state root under the true hash | refuses the header |
| An old block with time 0 | asks its beacon node all the same, and leaves the log unread |
| An old block with the present time and number | refuses the proof |
| An old head, an old finalised block, or both, with true proofs | logs no failure to read, and casts no vote |

The last row took a second run. In the first, the proxy's false proofs, or the simulated chain's blocks by hash, ended the reading early.

**A node that stops executing.** For eight slots all nodes called each head optimistic, and still served votes. The members attested and proposed in the first, whose block rests on an executed payload. They sent no vote or block in the other seven.

**Customers that v0.3.1 stored.** Three customers, with both Unicode forms of one name, and `#N/A`. Both releases wrote the same payouts. `/v1/validators?customer=` gave the right rows, and refused a wrong name, a repeat and an unknown parameter. No customer had been backdated.

**`pool izar plan --export-calls` and `check`.** A proxy showed the withdrawal address as a contract. Nothing was written before the key existed, two calls after, and none once they were sent. `check` failed before, and afterwards only for the missing backups. Its passing was not seen.

## Only read

- A busy head across a reorg, a fork's first epoch, a withheld payload, `HasValidated`, and the check at rest: no hole was seen, but for the first find.
- An operator of a private network that knows no genesis takes records of time 0 unproved. A liar could have it store false ones as final. They reach no epoch, so that should only stop it.
- A sync status names no root, and a vote's head is not compared with the verified block. So the excuse would cover a second, optimistic block of the same slot, if its event is lost and the node serves a vote for it.
- A lying leader can have a block pay a revoked thief, in any slot whose preferences named the thief. That lasts two epochs at most.

The two rules for Gloas still have no model.
