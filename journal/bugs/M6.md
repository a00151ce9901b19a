# M6: Under Gloas a spare costs blocks, though the first node is healthy

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** A spare answered "200" to an envelope that it dropped, or listed no builders. Breaks P4 and P26 of [the promises](../evidence/promises.md).

**Cause.** `Client.each` returned on any node's success, so the first node's refusal led to no second try. `fetchWithBuilders` took the quickest list.

**Fix.** For a block, an envelope or an exit, `Client.insist` also waits for the node that we go by, and its refusal counts while it is healthy. The list of builders is asked for patiently.

**Cost.** A first node that hangs holds an envelope back for up to a sixth of a slot, and may leave a member without the list of builders.
A block that only a spare took is tried again, and counts as refused if the healthy first node never takes it.

**Tests.** `TestASpareThatSwallowsBlocksCostsNoEnvelope` and `TestASpareThatListsNoBuildersCostsNoBlock`, in `internal/lab/virtual`.

**Attacked.** By reading only, and nothing found beyond the cost above. `insist` cannot hang, and with one node it does what `tell` does.
