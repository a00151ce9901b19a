# T7: Under Gloas, a leader takes a slot's whole fees if the honest nodes name no payload value

**Status.** Fixed. Found at `c99aaf23`.

**Found by** the independent reviews and fault tests of `c99aaf23`.

**How it showed.** The honest nodes built their own payloads, and sent no `Eth-Execution-Payload-Value`. A leader's bid of 1 Gwei was signed. Breaks P24 of [the promises](../evidence/promises.md).

**Cause.** `gweiOf` read a missing or malformed value as 0, which outbids nothing.

**Fix.** Such a value is `duty.UnknownGwei`, which outbids every bid: the node has found its payload better than all the bids that it saw.

**Cost.** If over f members have such nodes and build their own payloads, an honest leader's bid loses its round too, however good it is. The next leader's self-built block lands.

**Tests.** `TestNoLeaderTakesTheFeesOfNodesThatNameNoPayloadValue`, in `internal/lab/virtual`.

**Attacked.** By reading only, and nothing found. `Outbids` does not overflow on `UnknownGwei`. Where half of the nodes have bids and half name no value, one side has f + 1 members, and the rest follow it.
