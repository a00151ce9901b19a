# `pool stop` says that a key may run elsewhere, while another pool has its final claim and signs

Kind: wrong answer, which invites a second signer. It takes two imports of one key, and a reorg.

**Promises.** P55 and Q38. The JSON's `stopped` means "only these keys may run elsewhere", and a key that another pool has claimed must fail with "DO NOT RUN".

**How it shows.** Two pools import one key. The first has the claim in a block, and its command is killed; the second waits for that claim to become final. The first pool's owner gives up with `pool stop`. A reorg then drops that claim, and the second pool's goes in. The stop exits 0, lists the key under `stopped`, and says "Its history from before the import still holds". The second pool's import succeeds, and it votes. No client was started here, so nothing was slashed; only the second pool's doppelganger check stands against that.

**Cause** (read). `Pool.Stop` reads the claims once, at the head, before it orders anything (`claimsToStop`). Three or more epochs later it judges `claimed[key].Taken()` by that reading, which was never final. `ReleaseClaims` does read again, sees that the key is `Taken`, and filters it out in silence. By reading, the same holds with no reorg for a key from before claims, if another pool claims it during the stop.

**Repeats.** 2 of 2. In a third run the reorg also dropped the pool's first record, and the stop failed. In the control the reorg comes before the stop, which is then refused.

The chain is the mock of `build-chain`: see [cancel-trusts-an-unfinal-cancellation](cancel-trusts-an-unfinal-cancellation.md).
